
## bare: bare of 250 GB, 54.5 s

Records of 32 nodes, 25 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 1 s to meet, 8 s to prepare, and 1 s afterwards.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 32 nodes | 53.5 | 54.2 | 54.5 | 0.3 |
| transfer: its link has carried all | 25 servers | 54.0 | 54.0 | 54.0 | 0.0 |
| seal: its disk has written all | 25 servers | 54.0 | 54.0 | 54.1 | 0.0 |
| it has returned | 32 nodes | 53.7 | 54.2 | 54.5 | 0.3 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 54 s | 0 | 5 | 14 | 11 | 14 | 0 | 0 | 0 | 0 | 57 | 0 | 163 | 0 | 1 | 0 |
| servers, 0 to 54 s | 0 | 8 | 25 | 35 | 29 | 0 | 0 | 0 | 0 | 2 | 208 | 0 | 0 | 208 | 18 |
| catalogs, 0 to 55 s | 3 | 3 | 2 | 3 | 8 | 0 | 0 | 0 | 0 | 80 | 0 | 0 | 0 | 0 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.8, 8.8, 8.9 | 0.01 | 0.56 | 1.67 | 1.74 | 9238 | 2398 | 373 |
| servers | 7.4, 11.3, 13.9 | 0.02 | 0.39 | 1.19 | 1.40 | 114 | 117 | 407 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 15 | 99 | 477 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m58 | 54.5 | 1.00 | 1.87 | 51 | 78 | 0 | waiting for others |
| node m50 | 54.3 | 1.00 | 1.77 | 35 | 63 | 0 | waiting for others |
| node m37 | 54.3 | 1.00 | 2.07 | 50 | 82 | 0 | a slower machine |
| server m7 | 54.0 | 0.66 | 1.53 | 29 | 99 | 14 | a slower machine |
| server m8 | 54.0 | 0.72 | 1.37 | 28 | 97 | 17 | a slower machine |
| server m5 | 54.0 | 0.75 | 1.35 | 29 | 99 | 13 | a slower machine |

Of the last nodes: 2 waiting for others, 1 a slower machine.
Of the last servers: 3 a slower machine.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 0 | 5 | 14 | 10 | 16 | 0 | 0 | 0 | 0 | 55 | 0 | 163 | 0 | 1 | 0 |
| nodes, 15 to 30 s | 0 | 5 | 14 | 11 | 15 | 0 | 0 | 0 | 0 | 55 | 0 | 163 | 0 | 1 | 0 |
| nodes, 30 to 45 s | 0 | 4 | 14 | 11 | 13 | 0 | 0 | 0 | 0 | 58 | 0 | 164 | 0 | 0 | 0 |
| nodes, 45 to 55 s | 0 | 3 | 13 | 10 | 11 | 0 | 0 | 0 | 0 | 62 | 0 | 155 | 0 | 0 | 0 |
| servers, 0 to 15 s | 0 | 8 | 25 | 35 | 29 | 0 | 0 | 0 | 0 | 2 | 207 | 0 | 0 | 207 | 12 |
| servers, 15 to 30 s | 0 | 8 | 25 | 35 | 29 | 0 | 0 | 0 | 0 | 2 | 208 | 0 | 0 | 207 | 16 |
| servers, 30 to 45 s | 0 | 8 | 25 | 35 | 29 | 0 | 0 | 0 | 0 | 2 | 209 | 0 | 0 | 209 | 20 |
| servers, 45 to 55 s | 0 | 8 | 24 | 34 | 28 | 1 | 0 | 0 | 0 | 5 | 199 | 0 | 0 | 200 | 26 |

## in-job: save of 250 GB, 90.8 s

Records of 32 nodes, 25 servers, 3 catalogs.
The limit by `bare` is 54.5 s, and this is **1.67** times that.
The limit by `bare-again` is 62.5 s, and this is **1.45** times that.
The root's plan, transfer and sync took 0.2, 81.9, 8.4 s. For each byte, 1.216 went to or from servers and 0.000 between nodes.
Untimed: 1 s to meet, 22 s to prepare, and 4 s afterwards.
The median node filled its buffers in 16 s. The slowest took: m52 22 s, m50 22 s, m58 19 s.
Events: 3 `reclaim`, 1 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.5 | 0.6 | 0.7 | 0.1 |
| transfer: its link has carried all | 32 nodes | 78.9 | 80.9 | 82.3 | 1.4 |
| transfer: its link has carried all | 25 servers | 81.0 | 81.2 | 81.2 | 0.0 |
| seal: its disk has written all | 25 servers | 81.1 | 81.4 | 81.5 | 0.1 |
| read-back: its disk has read all | 25 servers | 87.4 | 88.9 | 90.7 | 1.8 |
| commit: its ranks have returned | 32 nodes | 90.8 | 90.8 | 90.8 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 25 | 0 | 14.2 | 55.8 | 55.8 | 0 | 90.6 to 90.6 |
| `server::ExpectServer` | 1469 | 0 | 34.2 | 373.9 | 1329.6 | 0 | 0.4 to 74.8 |
| `server::Probe` | 17642 | 0 | 163.1 | 1041.7 | 2507.1 | 4178 | 1.4 to 90.4 |
| `server::Replicate` | 50 | 0 | 48.2 | 86.5 | 86.5 | 0 | 0.2 to 90.8 |
| `server::Scrub` | 25 | 0 | 4502.4 | 7700.6 | 7700.6 | 0 | 82.9 to 90.6 |
| `server::Seal` | 25 | 0 | 105.2 | 639.5 | 639.5 | 0 | 82.2 to 82.9 |
| `server::TimeWrites` | 25 | 0 | 5.1 | 8.3 | 8.3 | 0 | 82.2 to 82.2 |
| `server::Write` | 293331 | 1036 | 253.1 | 1148.5 | 3527.7 | 17836 | 0.4 to 82.2 |
| a task | 264 | 946970 | 19310 | 35890 | 36770 |  | 0.3 to 82.2 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 81 s | 7 | 5 | 9 | 7 | 9 | 0 | 62 | 0 | 0 | 2 | 0 | 118 | 37 | 0 | 2 |
| servers, 0 to 81 s | 11 | 7 | 21 | 30 | 25 | 1 | 0 | 0 | 0 | 5 | 150 | 0 | 0 | 143 | 10 |
| catalogs, 0 to 91 s | 4 | 4 | 3 | 3 | 13 | 1 | 0 | 0 | 0 | 72 | 0 | 0 | 0 | 0 | 5 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 9.2, 9.5, 10.1 | 1.24 | 0.79 | 1.57 | 1.56 | 5397 | 297 | 821 |
| servers | 9.3, 12.8, 13.8 | 0.85 | 0.53 | 1.38 | 1.70 | 156 | 245 | 452 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 124 | 108 | 511 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m48 | 82.3 | 1.03 | 1.62 | 28 | 76 | 6 | waiting for others |
| node m58 | 81.9 | 0.97 | 1.90 | 37 | 94 | 9 | a slower machine |
| node m56 | 80.9 | 1.05 | 1.04 | 7 | 65 | 5 | waiting for others |
| server m7 | 81.2 | 0.73 | 1.39 | 26 | 84 | 13 | a slower machine |
| server m14 | 81.2 | 0.79 | 1.27 | 25 | 80 | 11 | a slower machine |
| server m8 | 81.2 | 0.77 | 1.33 | 25 | 81 | 10 | a slower machine |

Of the last nodes: 2 waiting for others, 1 a slower machine.
Of the last servers: 3 a slower machine.
Requests to the median server take 321 ms a MB. The slowest are m8 506 (22% stolen), m7 485 (24% stolen), m5 481 (24% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 7 | 5 | 9 | 7 | 9 | 0 | 62 | 0 | 0 | 2 | 0 | 107 | 50 | 0 | 3 |
| nodes, 15 to 30 s | 7 | 4 | 9 | 7 | 9 | 0 | 63 | 0 | 0 | 0 | 0 | 122 | 35 | 0 | 2 |
| nodes, 30 to 45 s | 7 | 4 | 9 | 7 | 9 | 0 | 65 | 0 | 0 | 0 | 0 | 119 | 28 | 0 | 1 |
| nodes, 45 to 60 s | 7 | 4 | 9 | 7 | 9 | 0 | 63 | 0 | 0 | 0 | 0 | 122 | 29 | 0 | 1 |
| nodes, 60 to 75 s | 8 | 5 | 9 | 7 | 10 | 0 | 62 | 0 | 0 | 0 | 0 | 122 | 39 | 0 | 1 |
| nodes, 75 to 90 s | 3 | 2 | 4 | 3 | 4 | 0 | 17 | 0 | 0 | 66 | 0 | 44 | 19 | 0 | 1 |
| nodes, 90 to 91 s | 1 | 0 | 0 | 1 | 1 | 0 | 0 | 0 | 0 | 96 | 0 | 0 | 5 | 0 | 1 |
| servers, 0 to 15 s | 10 | 8 | 20 | 28 | 23 | 1 | 0 | 0 | 0 | 10 | 137 | 0 | 0 | 126 | 9 |
| servers, 15 to 30 s | 12 | 7 | 21 | 31 | 25 | 0 | 0 | 0 | 0 | 4 | 156 | 0 | 0 | 150 | 9 |
| servers, 30 to 45 s | 12 | 7 | 21 | 30 | 25 | 1 | 0 | 0 | 0 | 4 | 151 | 0 | 0 | 145 | 10 |
| servers, 45 to 60 s | 12 | 7 | 21 | 31 | 26 | 0 | 0 | 0 | 0 | 3 | 156 | 0 | 0 | 148 | 11 |
| servers, 60 to 75 s | 12 | 7 | 21 | 31 | 26 | 1 | 0 | 0 | 0 | 3 | 156 | 0 | 0 | 151 | 12 |
| servers, 75 to 90 s | 12 | 7 | 9 | 13 | 12 | 18 | 0 | 0 | 0 | 28 | 56 | 0 | 773 | 57 | 30 |
| servers, 90 to 91 s | 1 | 1 | 1 | 2 | 2 | 2 | 0 | 0 | 0 | 90 | 0 | 0 | 38 | 0 | 3 |

## in-job-restart: restart of 250 GB, 215.6 s

Records of 32 nodes, 25 servers, 3 catalogs.
The limit by `bare` is 54.5 s, and this is **3.95** times that.
The limit by `bare-again` is 62.5 s, and this is **3.45** times that.
The root's plan, transfer and sync took 0.2, 214.9, 0.0 s. For each byte, 1.000 went to or from servers and 0.984 between nodes.
Untimed: 1 s to meet, 66 s to prepare, and 13 s afterwards.
The median node filled its buffers in 14 s. The slowest took: m43 64 s, m49 34 s, m46 17 s.
Events: 7 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.3 | 0.3 | 0.3 | 0.0 |
| transfer: its link has carried all | 32 nodes | 191.7 | 206.0 | 214.0 | 8.0 |
| transfer: its link has carried all | 25 servers | 203.4 | 204.7 | 204.9 | 0.3 |
| its disk has read all | 25 servers | 203.3 | 204.7 | 205.0 | 0.3 |
| it has returned | 32 nodes | 215.6 | 215.6 | 215.6 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 494521 | 497 | 10.1 | 61.5 | 1205.9 | 8 | 0.3 to 215.2 |
| `post::Relay` | 23328 | 208 | 14.9 | 163.1 | 777.4 | 4 | 0.3 to 215.2 |
| `server::ExpectServer` | 837 | 0 | 28.2 | 208.2 | 609.1 | 0 | 0.3 to 131.3 |
| `server::Probe` | 2743 | 0 | 7.5 | 188.9 | 552.5 | 2 | 1.6 to 214.6 |
| `server::Read` | 245387 | 1034 | 48.2 | 265.7 | 992.1 | 845 | 0.1 to 213.0 |
| `server::Replicate` | 75 | 0 | 41.6 | 171.3 | 171.3 | 0 | 0.1 to 215.7 |
| a task | 188 | 1329787 | 36740 | 97210 | 109520 |  | 0.3 to 215.2 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 206 s | 8 | 6 | 10 | 12 | 9 | 0 | 0 | 19 | 6 | 29 | 77 | 38 | 11 | 56 | 3 |
| servers, 0 to 205 s | 4 | 4 | 11 | 8 | 8 | 2 | 0 | 0 | 0 | 63 | 0 | 50 | 50 | 0 | 4 |
| catalogs, 0 to 216 s | 3 | 4 | 3 | 3 | 12 | 1 | 0 | 0 | 0 | 74 | 0 | 0 | 0 | 0 | 4 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 18.4, 23.2, 31.5 | 1.32 | 1.09 | 1.71 | 1.54 | 662 | 341 | 835 |
| servers | 6.9, 10.9, 12.6 | 0.87 | 0.80 | 2.18 | 1.66 | 2696 | 249 | 425 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 168 | 111 | 517 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m30 | 214.0 | 0.85 | 1.14 | 7 | 33 | 1 | waiting for others |
| node m59 | 213.8 | 1.00 | 1.31 | 18 | 59 | 0 | waiting for others |
| node m45 | 206.1 | 0.99 | 1.00 | 9 | 28 | 1 | waiting for others |
| server m5 | 204.9 | 0.73 | 1.27 | 4 | 5 | 0 | waiting for others |
| server m7 | 204.7 | 0.63 | 1.21 | 3 | 6 | 0 | waiting for others |
| server m17 | 204.7 | 0.77 | 1.17 | 4 | 10 | 1 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median server take 54 ms a MB. The slowest are m15 77 (29% stolen), m17 62 (4% stolen), m11 61 (23% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 12 | 10 | 15 | 17 | 10 | 0 | 2 | 21 | 11 | 3 | 117 | 57 | 10 | 57 | 3 |
| nodes, 15 to 30 s | 11 | 9 | 15 | 17 | 12 | 0 | 0 | 25 | 11 | 0 | 119 | 60 | 12 | 91 | 4 |
| nodes, 30 to 45 s | 11 | 9 | 15 | 16 | 12 | 0 | 0 | 24 | 11 | 0 | 115 | 58 | 15 | 86 | 4 |
| nodes, 45 to 60 s | 11 | 10 | 15 | 17 | 11 | 0 | 0 | 25 | 11 | 0 | 122 | 61 | 15 | 92 | 4 |
| nodes, 60 to 75 s | 9 | 8 | 13 | 15 | 8 | 0 | 0 | 23 | 9 | 15 | 100 | 50 | 12 | 73 | 4 |
| nodes, 75 to 90 s | 5 | 5 | 8 | 9 | 9 | 1 | 0 | 14 | 5 | 44 | 56 | 28 | 7 | 36 | 3 |
| nodes, 90 to 105 s | 2 | 2 | 3 | 5 | 7 | 0 | 0 | 9 | 2 | 70 | 20 | 11 | 2 | 13 | 1 |
| nodes, 105 to 120 s | 1 | 1 | 1 | 3 | 3 | 0 | 0 | 2 | 1 | 88 | 7 | 4 | 1 | 6 | 0 |
| nodes, 120 to 135 s | 4 | 3 | 5 | 6 | 5 | 0 | 1 | 7 | 3 | 65 | 37 | 17 | 8 | 37 | 2 |
| nodes, 135 to 150 s | 12 | 10 | 15 | 17 | 11 | 0 | 0 | 26 | 8 | 0 | 123 | 62 | 20 | 97 | 5 |
| nodes, 150 to 165 s | 11 | 9 | 14 | 17 | 10 | 0 | 0 | 30 | 8 | 1 | 112 | 56 | 25 | 99 | 5 |
| nodes, 165 to 180 s | 9 | 7 | 11 | 13 | 10 | 0 | 0 | 30 | 6 | 12 | 86 | 44 | 21 | 52 | 4 |
| nodes, 180 to 195 s | 4 | 3 | 5 | 7 | 8 | 0 | 0 | 23 | 3 | 45 | 35 | 18 | 4 | 21 | 1 |
| nodes, 195 to 210 s | 1 | 1 | 2 | 3 | 5 | 0 | 0 | 8 | 1 | 79 | 7 | 4 | 1 | 7 | 0 |
| nodes, 210 to 216 s | 1 | 1 | 1 | 2 | 4 | 0 | 0 | 4 | 0 | 87 | 2 | 1 | 0 | 5 | 0 |
| servers, 0 to 15 s | 7 | 7 | 17 | 11 | 14 | 2 | 0 | 0 | 0 | 43 | 0 | 79 | 79 | 0 | 6 |
| servers, 15 to 30 s | 6 | 6 | 16 | 11 | 10 | 3 | 0 | 0 | 0 | 47 | 0 | 76 | 76 | 0 | 5 |
| servers, 30 to 45 s | 6 | 6 | 16 | 11 | 10 | 3 | 0 | 0 | 0 | 49 | 0 | 74 | 74 | 0 | 5 |
| servers, 45 to 60 s | 7 | 6 | 16 | 11 | 9 | 3 | 0 | 0 | 0 | 47 | 0 | 80 | 79 | 0 | 5 |
| servers, 60 to 75 s | 5 | 5 | 13 | 10 | 11 | 2 | 0 | 0 | 0 | 54 | 0 | 64 | 64 | 0 | 5 |
| servers, 75 to 90 s | 3 | 3 | 8 | 7 | 10 | 1 | 0 | 0 | 0 | 68 | 0 | 36 | 36 | 0 | 3 |
| servers, 90 to 105 s | 1 | 1 | 3 | 4 | 5 | 1 | 0 | 0 | 0 | 85 | 0 | 12 | 12 | 0 | 1 |
| servers, 105 to 120 s | 1 | 0 | 2 | 3 | 3 | 0 | 0 | 0 | 0 | 91 | 0 | 4 | 4 | 0 | 1 |
| servers, 120 to 135 s | 2 | 2 | 6 | 5 | 5 | 1 | 0 | 0 | 0 | 80 | 0 | 26 | 26 | 0 | 2 |
| servers, 135 to 150 s | 7 | 6 | 16 | 11 | 7 | 3 | 0 | 0 | 0 | 50 | 0 | 78 | 78 | 0 | 5 |
| servers, 150 to 165 s | 6 | 6 | 15 | 11 | 6 | 3 | 0 | 0 | 0 | 53 | 0 | 72 | 71 | 0 | 5 |
| servers, 165 to 180 s | 5 | 4 | 12 | 9 | 9 | 2 | 0 | 0 | 0 | 60 | 0 | 53 | 53 | 0 | 3 |
| servers, 180 to 195 s | 2 | 2 | 6 | 5 | 9 | 1 | 0 | 0 | 0 | 75 | 0 | 22 | 22 | 0 | 2 |
| servers, 195 to 210 s | 1 | 0 | 2 | 3 | 5 | 0 | 0 | 0 | 0 | 89 | 0 | 4 | 4 | 0 | 1 |
| servers, 210 to 216 s | 0 | 0 | 1 | 2 | 3 | 0 | 0 | 0 | 0 | 92 | 0 | 1 | 1 | 0 | 0 |

## faults: save of 250 GB, 161.0 s

Records of 16 nodes, 16 aggregators, 25 servers, 3 catalogs.
The limit by `bare` is 54.5 s, and this is **2.95** times that.
The limit by `bare-again` is 62.5 s, and this is **2.58** times that.
The root's plan, transfer and sync took 0.2, 146.6, 13.9 s. For each byte, 1.147 went to or from servers and 0.645 between nodes.
Untimed: 4 s to meet, 23 s to prepare, and 4 s afterwards.
The median node filled its buffers in 14 s. The slowest took: m50 23 s, m40 19 s, m52 18 s.
Events: 21 `revocation`, 3 `reclaim`, 1 `late_entry`, 1 `rebuild`.
lose-server on m23 after 38.6 s.
kill-aggregator on m37 after 13.7 s.
pause-aggregator on m51 after 23.6 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 aggregators | 0.6 | 0.7 | 0.8 | 0.1 |
| transfer: its link has carried all | 16 nodes | 110.9 | 146.8 | 147.0 | 0.2 |
| transfer: its link has carried all | 16 aggregators | 123.8 | 146.5 | 146.7 | 0.2 |
| transfer: its link has carried all | 25 servers | 144.1 | 145.0 | 145.1 | 0.1 |
| seal: its disk has written all | 25 servers | 157.3 | 158.8 | 159.3 | 0.6 |
| read-back: its disk has read all | 24 servers | 160.8 | 160.9 | 160.9 | 0.0 |
| commit: its ranks have returned | 16 nodes | 161.0 | 161.0 | 161.0 | 0.0 |
| commit: its ranks have returned | 16 aggregators | 161.0 | 161.0 | 161.0 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 72 | 0 | 14.9 | 45.9 | 45.9 | 0 | 147.8 to 160.9 |
| `server::Delete` | 194 | 0 | 13.5 | 392.6 | 454.5 | 0 | 14.0 to 160.0 |
| `server::ExpectServer` | 439 | 0 | 25.5 | 121.7 | 155.4 | 0 | 0.5 to 73.0 |
| `server::Fence` | 266 | 0 | 5.4 | 155.4 | 179.9 | 0 | 13.8 to 160.6 |
| `server::Inventory` | 218 | 0 | 6.5 | 105.2 | 121.7 | 0 | 14.0 to 160.0 |
| `server::Probe` | 2991 | 0 | 8.3 | 229.6 | 816.2 | 1 | 2.0 to 160.9 |
| `server::Read` | 120 | 13 | 7.2 | 64.6 | 127.8 | 0 | 155.2 to 159.3 |
| `server::Replicate` | 49 | 0 | 36.0 | 50.6 | 50.6 | 0 | 0.3 to 161.0 |
| `server::Scrub` | 48 | 0 | 188.9 | 7333.9 | 7333.9 | 0 | 147.8 to 160.8 |
| `server::Seal` | 24 | 0 | 115.9 | 777.4 | 777.4 | 0 | 147.0 to 147.8 |
| `server::SealOwn` | 2122 | 0 | 8.7 | 121.7 | 198.3 | 0 | 155.7 to 160.6 |
| `server::TimeWrites` | 24 | 0 | 6.5 | 11.1 | 11.1 | 0 | 147.0 to 147.0 |
| `server::Write` | 283879 | 1035 | 58.6 | 265.7 | 1205.9 | 1112 | 0.6 to 160.6 |
| `share::Pull` | 12403 | 13496 | 323.0 | 4727.5 | 6652.0 | 64 | 1.0 to 160.6 |
| a task | 374 | 668449 | 7880 | 51640 | 58430 |  | 0.4 to 160.6 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 147 s | 3 | 3 | 6 | 4 | 11 | 0 | 0 | 0 | 0 | 73 | 0 | 58 | 13 | 0 | 1 |
| aggregators, 0 to 146 s | 9 | 6 | 14 | 12 | 10 | 0 | 1 | 16 | 14 | 19 | 69 | 137 | 12 | 0 | 0 |
| servers, 0 to 145 s | 8 | 5 | 14 | 19 | 12 | 2 | 0 | 0 | 0 | 41 | 80 | 0 | 0 | 80 | 7 |
| catalogs, 0 to 161 s | 4 | 4 | 3 | 3 | 9 | 1 | 0 | 0 | 0 | 76 | 0 | 0 | 0 | 1 | 4 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.0, 8.5, 10.9 | 1.23 | 0.92 | 2.04 | 3.78 | 5594 | 234 | 706 |
| aggregators | 11.3, 30.2, 44.9 | 0.84 | 0.56 | 1.32 | 1.01 | 3175 | 365 | 434 |
| servers | 4.6, 12.2, 12.4 | 1.11 | 0.64 | 1.73 | 1.50 | 52 | 248 | 408 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 133 | 112 | 516 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m56 | 147.0 | 1.27 | 2.03 | 31 | 65 | 2 | waiting for others |
| node m40 | 146.8 | 1.12 | 3.43 | 59 | 87 | 2 | a slower machine |
| node m28 | 118.9 | 0.99 | 1.52 | 17 | 67 | 3 | waiting for others |
| aggregator m41 | 146.7 | 1.03 | 0.85 | 4 | 21 | 0 | waiting for others |
| aggregator m35 | 146.5 | 0.88 | 1.33 | 16 | 70 | 0 | waiting for others |
| aggregator m49 | 145.3 | 1.32 | 0.83 | 8 | 12 | 0 | more work |
| server m13 | 145.1 | 0.87 | 1.39 | 37 | 28 | 2 | waiting for others |
| server m14 | 145.1 | 0.95 | 1.06 | 6 | 8 | 0 | waiting for others |
| server m17 | 145.0 | 0.95 | 1.14 | 11 | 12 | 1 | waiting for others |

Of the last nodes: 2 waiting for others, 1 a slower machine.
Of the last aggregators: 2 waiting for others, 1 more work.
Of the last servers: 3 waiting for others.
Requests to the median server take 72 ms a MB. The slowest are m23 96 (9% stolen), m13 89 (36% stolen), m8 86 (14% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 4 | 4 | 8 | 6 | 14 | 0 | 0 | 0 | 0 | 66 | 0 | 77 | 33 | 0 | 1 |
| nodes, 15 to 30 s | 4 | 3 | 7 | 5 | 15 | 0 | 0 | 0 | 0 | 66 | 0 | 74 | 12 | 0 | 0 |
| nodes, 30 to 45 s | 5 | 3 | 7 | 5 | 13 | 0 | 0 | 0 | 0 | 67 | 0 | 72 | 12 | 0 | 1 |
| nodes, 45 to 60 s | 4 | 3 | 7 | 4 | 11 | 0 | 0 | 0 | 0 | 72 | 0 | 66 | 10 | 0 | 0 |
| nodes, 60 to 75 s | 4 | 2 | 6 | 4 | 10 | 0 | 0 | 0 | 0 | 74 | 0 | 65 | 11 | 0 | 1 |
| nodes, 75 to 90 s | 5 | 3 | 8 | 5 | 11 | 0 | 0 | 0 | 0 | 69 | 0 | 75 | 13 | 0 | 1 |
| nodes, 90 to 105 s | 4 | 3 | 7 | 5 | 10 | 0 | 0 | 0 | 0 | 72 | 0 | 69 | 15 | 0 | 4 |
| nodes, 105 to 120 s | 3 | 2 | 5 | 4 | 10 | 0 | 0 | 0 | 0 | 77 | 0 | 46 | 12 | 0 | 1 |
| nodes, 120 to 135 s | 1 | 1 | 2 | 2 | 6 | 0 | 0 | 0 | 0 | 87 | 0 | 13 | 5 | 0 | 0 |
| nodes, 135 to 150 s | 1 | 1 | 2 | 2 | 7 | 0 | 0 | 0 | 0 | 87 | 0 | 12 | 1 | 0 | 0 |
| nodes, 150 to 161 s | 3 | 2 | 3 | 3 | 7 | 0 | 0 | 0 | 0 | 81 | 0 | 29 | 18 | 0 | 1 |
| aggregators, 0 to 15 s | 13 | 10 | 19 | 15 | 15 | 0 | 4 | 1 | 20 | 3 | 77 | 208 | 45 | 0 | 2 |
| aggregators, 15 to 30 s | 12 | 7 | 17 | 14 | 14 | 0 | 0 | 7 | 22 | 6 | 84 | 181 | 11 | 0 | 0 |
| aggregators, 30 to 45 s | 10 | 6 | 16 | 14 | 10 | 0 | 0 | 17 | 19 | 9 | 85 | 146 | 5 | 0 | 0 |
| aggregators, 45 to 60 s | 10 | 6 | 16 | 14 | 12 | 0 | 0 | 17 | 16 | 9 | 80 | 155 | 6 | 0 | 0 |
| aggregators, 60 to 75 s | 10 | 6 | 16 | 13 | 12 | 0 | 0 | 17 | 14 | 11 | 78 | 161 | 11 | 0 | 0 |
| aggregators, 75 to 90 s | 10 | 7 | 17 | 14 | 10 | 0 | 0 | 11 | 19 | 12 | 85 | 172 | 16 | 0 | 1 |
| aggregators, 90 to 105 s | 10 | 6 | 16 | 15 | 10 | 0 | 1 | 14 | 16 | 12 | 94 | 166 | 10 | 0 | 0 |
| aggregators, 105 to 120 s | 7 | 5 | 12 | 11 | 10 | 0 | 1 | 21 | 10 | 23 | 65 | 112 | 11 | 0 | 0 |
| aggregators, 120 to 135 s | 2 | 1 | 3 | 4 | 4 | 0 | 0 | 26 | 3 | 57 | 16 | 20 | 1 | 0 | 0 |
| aggregators, 135 to 150 s | 1 | 1 | 2 | 4 | 3 | 0 | 0 | 21 | 2 | 66 | 12 | 13 | 0 | 0 | 0 |
| aggregators, 150 to 161 s | 4 | 3 | 5 | 7 | 5 | 0 | 0 | 4 | 6 | 65 | 35 | 33 | 12 | 0 | 1 |
| servers, 0 to 15 s | 11 | 7 | 19 | 27 | 21 | 1 | 0 | 0 | 0 | 14 | 133 | 0 | 0 | 132 | 12 |
| servers, 15 to 30 s | 11 | 6 | 18 | 25 | 16 | 1 | 0 | 0 | 0 | 23 | 108 | 0 | 0 | 107 | 9 |
| servers, 30 to 45 s | 9 | 5 | 16 | 22 | 12 | 3 | 0 | 0 | 0 | 33 | 84 | 0 | 0 | 83 | 9 |
| servers, 45 to 60 s | 9 | 5 | 16 | 22 | 11 | 2 | 0 | 0 | 0 | 34 | 88 | 0 | 0 | 88 | 8 |
| servers, 60 to 75 s | 10 | 5 | 16 | 22 | 12 | 2 | 0 | 0 | 0 | 33 | 93 | 0 | 0 | 92 | 9 |
| servers, 75 to 90 s | 10 | 6 | 17 | 24 | 12 | 2 | 0 | 0 | 0 | 29 | 102 | 0 | 0 | 101 | 9 |
| servers, 90 to 105 s | 9 | 5 | 15 | 22 | 11 | 2 | 0 | 0 | 0 | 36 | 89 | 0 | 0 | 88 | 7 |
| servers, 105 to 120 s | 7 | 4 | 11 | 16 | 9 | 1 | 0 | 0 | 0 | 52 | 58 | 0 | 0 | 58 | 4 |
| servers, 120 to 135 s | 2 | 1 | 3 | 5 | 5 | 1 | 0 | 0 | 0 | 83 | 11 | 0 | 0 | 11 | 1 |
| servers, 135 to 150 s | 5 | 3 | 3 | 4 | 5 | 9 | 0 | 0 | 0 | 73 | 8 | 0 | 364 | 8 | 12 |
| servers, 150 to 161 s | 7 | 5 | 4 | 6 | 6 | 13 | 0 | 0 | 0 | 59 | 17 | 0 | 529 | 17 | 19 |

## faults-restart: restart of 250 GB, 345.9 s

Records of 16 nodes, 16 aggregators, 25 servers, 3 catalogs.
The limit by `bare` is 54.5 s, and this is **6.34** times that.
The limit by `bare-again` is 62.5 s, and this is **5.54** times that.
The root's plan, transfer and sync took 0.4, 345.1, 0.0 s. For each byte, 1.000 went to or from servers and 0.956 between nodes.
Untimed: 1 s to meet, 41 s to prepare, and 10 s afterwards.
The median node filled its buffers in 15 s. The slowest took: m46 40 s, m34 22 s, m40 18 s.
Events: 13 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 14 aggregators | 0.6 | 0.6 | 0.6 | 0.0 |
| transfer: its link has carried all | 16 nodes | 331.6 | 340.4 | 342.6 | 2.2 |
| transfer: its link has carried all | 16 aggregators | 335.8 | 343.3 | 344.4 | 1.2 |
| transfer: its link has carried all | 24 servers | 338.0 | 338.6 | 338.7 | 0.1 |
| its disk has read all | 24 servers | 338.0 | 338.5 | 338.7 | 0.2 |
| it has returned | 16 nodes | 345.9 | 345.9 | 345.9 | 0.0 |
| it has returned | 16 aggregators | 345.9 | 345.9 | 345.9 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 515217 | 494 | 8.7 | 53.1 | 1093.8 | 21 | 0.6 to 345.7 |
| `server::ExpectServer` | 24 | 0 | 3.6 | 9.2 | 9.2 | 0 | 1.6 to 1.6 |
| `server::Probe` | 7175 | 0 | 4.6 | 29.6 | 148.0 | 0 | 1.6 to 345.5 |
| `server::Read` | 246451 | 1036 | 41.6 | 179.9 | 1148.5 | 449 | 0.2 to 345.7 |
| `server::Replicate` | 72 | 0 | 29.6 | 90.8 | 90.8 | 0 | 0.2 to 345.9 |
| a task | 125 | 2000000 | 62270 | 120860 | 126240 |  | 0.6 to 345.7 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 340 s | 3 | 3 | 3 | 5 | 9 | 0 | 0 | 0 | 0 | 76 | 23 | 0 | 0 | 29 | 1 |
| aggregators, 0 to 343 s | 7 | 5 | 9 | 11 | 10 | 0 | 0 | 27 | 7 | 24 | 68 | 45 | 8 | 34 | 2 |
| servers, 0 to 339 s | 3 | 3 | 8 | 6 | 6 | 1 | 0 | 0 | 0 | 73 | 0 | 30 | 30 | 0 | 2 |
| catalogs, 0 to 346 s | 3 | 3 | 2 | 3 | 5 | 0 | 0 | 0 | 0 | 84 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 7.8, 7.8, 8.3 | 2.35 | 2.39 | 2.88 | 8.11 | 13 | 214 | 763 |
| aggregators | 7.7, 43.6, 54.7 | 1.17 | 0.91 | 1.60 | 1.72 | 828 | 370 | 547 |
| servers | 0.0, 10.6, 11.3 | 0.95 | 0.95 | 2.54 | 2.09 | 3197 | 250 | 406 |
| catalogs | 0.0, 0.0, 0.1 |  |  |  |  | 62 | 113 | 512 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m46 | 342.6 | 1.03 | 1.64 | 19 | 30 | 0 | waiting for others |
| node m40 | 340.4 | 1.03 | 2.59 | 35 | 72 | 2 | waiting for others |
| node m44 | 336.4 | 1.01 | 0.91 | 6 | 12 | 1 | waiting for others |
| aggregator m45 | 344.4 | 0.84 | 1.38 | 23 | 77 | 1 | waiting for others |
| aggregator m41 | 343.3 | 1.00 | 1.35 | 26 | 54 | 0 | waiting for others |
| aggregator m43 | 338.9 | 1.14 | 0.71 | 4 | 45 | 0 | more work |
| server m15 | 338.7 | 1.00 | 1.15 | 8 | 6 | 0 | waiting for others |
| server m9 | 338.6 | 0.98 | 1.47 | 16 | 23 | 1 | waiting for others |
| server m7 | 338.6 | 1.05 | 1.19 | 4 | 11 | 0 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last aggregators: 2 waiting for others, 1 more work.
Of the last servers: 3 waiting for others.
Requests to the median server take 48 ms a MB. The slowest are m27 54 (21% stolen), m8 54 (17% stolen), m17 51 (6% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 5 | 5 | 5 | 8 | 7 | 0 | 0 | 0 | 0 | 70 | 49 | 0 | 1 | 42 | 2 |
| nodes, 15 to 30 s | 4 | 4 | 5 | 7 | 9 | 0 | 0 | 0 | 0 | 70 | 37 | 0 | 2 | 48 | 2 |
| nodes, 30 to 45 s | 3 | 3 | 3 | 5 | 9 | 0 | 0 | 0 | 0 | 77 | 23 | 0 | 0 | 31 | 1 |
| nodes, 45 to 60 s | 3 | 3 | 3 | 5 | 10 | 0 | 0 | 0 | 0 | 75 | 25 | 0 | 0 | 27 | 1 |
| nodes, 60 to 75 s | 3 | 3 | 4 | 5 | 11 | 0 | 0 | 0 | 0 | 74 | 27 | 0 | 0 | 33 | 2 |
| nodes, 75 to 90 s | 3 | 3 | 4 | 6 | 10 | 0 | 0 | 0 | 0 | 74 | 27 | 0 | 0 | 32 | 1 |
| nodes, 90 to 105 s | 4 | 4 | 5 | 7 | 9 | 0 | 0 | 0 | 0 | 71 | 36 | 0 | 1 | 43 | 2 |
| nodes, 105 to 120 s | 4 | 4 | 5 | 7 | 8 | 0 | 0 | 0 | 0 | 73 | 38 | 0 | 0 | 49 | 2 |
| nodes, 120 to 135 s | 3 | 3 | 4 | 6 | 8 | 1 | 0 | 0 | 0 | 76 | 26 | 0 | 0 | 29 | 3 |
| nodes, 135 to 150 s | 3 | 3 | 3 | 6 | 9 | 0 | 0 | 0 | 0 | 76 | 20 | 0 | 0 | 22 | 1 |
| nodes, 150 to 165 s | 2 | 2 | 2 | 4 | 6 | 0 | 0 | 0 | 0 | 85 | 12 | 0 | 0 | 25 | 1 |
| nodes, 165 to 180 s | 1 | 1 | 1 | 3 | 4 | 0 | 0 | 0 | 0 | 91 | 3 | 0 | 0 | 3 | 0 |
| nodes, 180 to 195 s | 3 | 2 | 3 | 5 | 7 | 0 | 0 | 0 | 0 | 81 | 16 | 0 | 0 | 19 | 1 |
| nodes, 195 to 210 s | 4 | 3 | 4 | 7 | 11 | 0 | 0 | 0 | 0 | 70 | 30 | 0 | 0 | 36 | 1 |
| nodes, 210 to 225 s | 3 | 4 | 4 | 7 | 15 | 0 | 0 | 0 | 0 | 67 | 30 | 0 | 0 | 43 | 2 |
| nodes, 225 to 240 s | 2 | 3 | 3 | 6 | 15 | 1 | 0 | 0 | 0 | 70 | 19 | 0 | 0 | 27 | 4 |
| nodes, 240 to 255 s | 3 | 3 | 4 | 6 | 14 | 1 | 0 | 0 | 0 | 71 | 22 | 0 | 0 | 25 | 2 |
| nodes, 255 to 270 s | 3 | 3 | 4 | 6 | 14 | 0 | 0 | 0 | 0 | 70 | 21 | 0 | 0 | 23 | 1 |
| nodes, 270 to 285 s | 3 | 3 | 3 | 5 | 12 | 0 | 0 | 0 | 0 | 73 | 22 | 0 | 0 | 29 | 1 |
| nodes, 285 to 300 s | 2 | 2 | 3 | 5 | 9 | 0 | 0 | 0 | 0 | 78 | 17 | 0 | 0 | 36 | 1 |
| nodes, 300 to 315 s | 1 | 1 | 2 | 3 | 6 | 0 | 0 | 0 | 0 | 86 | 8 | 0 | 0 | 7 | 0 |
| nodes, 315 to 330 s | 1 | 1 | 1 | 3 | 4 | 0 | 0 | 0 | 0 | 90 | 5 | 0 | 0 | 8 | 0 |
| nodes, 330 to 345 s | 1 | 1 | 2 | 3 | 4 | 0 | 0 | 0 | 0 | 87 | 10 | 0 | 1 | 12 | 1 |
| nodes, 345 to 346 s | 1 | 1 | 1 | 3 | 4 | 0 | 0 | 0 | 0 | 90 | 0 | 0 | 0 | 29 | 2 |
| aggregators, 0 to 15 s | 9 | 6 | 12 | 13 | 9 | 0 | 1 | 26 | 11 | 14 | 87 | 64 | 8 | 28 | 1 |
| aggregators, 15 to 30 s | 10 | 7 | 13 | 14 | 8 | 0 | 0 | 28 | 10 | 9 | 104 | 68 | 13 | 61 | 3 |
| aggregators, 30 to 45 s | 9 | 7 | 12 | 13 | 9 | 0 | 0 | 33 | 10 | 8 | 94 | 57 | 15 | 51 | 3 |
| aggregators, 45 to 60 s | 8 | 6 | 11 | 13 | 10 | 0 | 0 | 36 | 8 | 7 | 85 | 55 | 10 | 39 | 2 |
| aggregators, 60 to 75 s | 8 | 6 | 11 | 13 | 6 | 0 | 0 | 36 | 8 | 10 | 87 | 58 | 9 | 43 | 2 |
| aggregators, 75 to 90 s | 9 | 7 | 13 | 14 | 9 | 0 | 0 | 29 | 8 | 11 | 95 | 61 | 12 | 51 | 3 |
| aggregators, 90 to 105 s | 10 | 7 | 13 | 14 | 8 | 0 | 0 | 27 | 9 | 12 | 101 | 67 | 9 | 39 | 2 |
| aggregators, 105 to 120 s | 9 | 7 | 13 | 14 | 10 | 0 | 0 | 28 | 9 | 12 | 94 | 65 | 5 | 38 | 2 |
| aggregators, 120 to 135 s | 8 | 6 | 12 | 14 | 8 | 0 | 0 | 31 | 9 | 12 | 92 | 59 | 10 | 53 | 3 |
| aggregators, 135 to 150 s | 7 | 5 | 10 | 12 | 7 | 0 | 0 | 33 | 8 | 17 | 76 | 48 | 6 | 33 | 2 |
| aggregators, 150 to 165 s | 4 | 3 | 5 | 6 | 2 | 0 | 0 | 16 | 4 | 59 | 36 | 23 | 2 | 14 | 1 |
| aggregators, 165 to 180 s | 1 | 1 | 2 | 4 | 4 | 0 | 0 | 7 | 1 | 80 | 13 | 8 | 0 | 13 | 0 |
| aggregators, 180 to 195 s | 5 | 4 | 7 | 8 | 9 | 0 | 1 | 18 | 5 | 43 | 54 | 34 | 9 | 32 | 2 |
| aggregators, 195 to 210 s | 8 | 6 | 11 | 12 | 11 | 0 | 0 | 32 | 9 | 11 | 85 | 58 | 13 | 43 | 2 |
| aggregators, 210 to 225 s | 8 | 5 | 10 | 11 | 13 | 0 | 0 | 34 | 10 | 9 | 76 | 53 | 7 | 31 | 2 |
| aggregators, 225 to 240 s | 7 | 6 | 9 | 10 | 13 | 0 | 0 | 37 | 8 | 10 | 68 | 41 | 12 | 47 | 3 |
| aggregators, 240 to 255 s | 9 | 7 | 11 | 13 | 16 | 0 | 0 | 28 | 8 | 7 | 86 | 52 | 15 | 49 | 4 |
| aggregators, 255 to 270 s | 8 | 6 | 10 | 12 | 18 | 0 | 0 | 33 | 8 | 6 | 70 | 43 | 14 | 39 | 3 |
| aggregators, 270 to 285 s | 6 | 5 | 8 | 10 | 15 | 0 | 0 | 37 | 9 | 9 | 59 | 39 | 9 | 28 | 3 |
| aggregators, 285 to 300 s | 5 | 4 | 6 | 8 | 15 | 0 | 0 | 29 | 7 | 25 | 41 | 27 | 4 | 17 | 1 |
| aggregators, 300 to 315 s | 2 | 2 | 3 | 4 | 8 | 0 | 0 | 11 | 2 | 69 | 12 | 10 | 1 | 7 | 0 |
| aggregators, 315 to 330 s | 2 | 2 | 3 | 4 | 7 | 0 | 1 | 6 | 2 | 74 | 15 | 9 | 4 | 13 | 1 |
| aggregators, 330 to 345 s | 4 | 3 | 5 | 6 | 10 | 0 | 0 | 20 | 4 | 49 | 34 | 22 | 3 | 4 | 0 |
| aggregators, 345 to 346 s | 1 | 2 | 1 | 3 | 8 | 0 | 0 | 3 | 0 | 82 | 3 | 1 | 1 | 1 | 0 |
| servers, 0 to 15 s | 4 | 4 | 10 | 7 | 7 | 2 | 0 | 0 | 0 | 65 | 0 | 46 | 46 | 0 | 3 |
| servers, 15 to 30 s | 4 | 4 | 11 | 8 | 8 | 2 | 0 | 0 | 0 | 64 | 0 | 47 | 46 | 0 | 3 |
| servers, 30 to 45 s | 4 | 4 | 9 | 7 | 8 | 2 | 0 | 0 | 0 | 67 | 0 | 39 | 38 | 0 | 3 |
| servers, 45 to 60 s | 3 | 3 | 9 | 7 | 7 | 2 | 0 | 0 | 0 | 69 | 0 | 36 | 35 | 0 | 3 |
| servers, 60 to 75 s | 3 | 3 | 9 | 7 | 7 | 1 | 0 | 0 | 0 | 68 | 0 | 37 | 37 | 0 | 3 |
| servers, 75 to 90 s | 4 | 4 | 10 | 7 | 6 | 2 | 0 | 0 | 0 | 68 | 0 | 39 | 39 | 0 | 3 |
| servers, 90 to 105 s | 4 | 4 | 11 | 8 | 6 | 2 | 0 | 0 | 0 | 65 | 0 | 45 | 45 | 0 | 3 |
| servers, 105 to 120 s | 4 | 4 | 10 | 8 | 5 | 2 | 0 | 0 | 0 | 67 | 0 | 43 | 43 | 0 | 3 |
| servers, 120 to 135 s | 3 | 4 | 9 | 7 | 7 | 1 | 0 | 0 | 0 | 69 | 0 | 38 | 38 | 0 | 3 |
| servers, 135 to 150 s | 3 | 3 | 8 | 6 | 5 | 1 | 0 | 0 | 0 | 75 | 0 | 31 | 31 | 0 | 2 |
| servers, 150 to 165 s | 2 | 1 | 4 | 4 | 3 | 1 | 0 | 0 | 0 | 84 | 0 | 16 | 16 | 0 | 1 |
| servers, 165 to 180 s | 1 | 1 | 2 | 3 | 2 | 0 | 0 | 0 | 0 | 91 | 0 | 5 | 5 | 0 | 0 |
| servers, 180 to 195 s | 2 | 2 | 6 | 5 | 4 | 1 | 0 | 0 | 0 | 80 | 0 | 23 | 23 | 0 | 2 |
| servers, 195 to 210 s | 3 | 3 | 9 | 7 | 7 | 2 | 0 | 0 | 0 | 68 | 0 | 37 | 37 | 0 | 3 |
| servers, 210 to 225 s | 3 | 3 | 9 | 7 | 7 | 2 | 0 | 0 | 0 | 70 | 0 | 34 | 34 | 0 | 3 |
| servers, 225 to 240 s | 3 | 3 | 8 | 6 | 7 | 1 | 0 | 0 | 0 | 72 | 0 | 30 | 30 | 0 | 2 |
| servers, 240 to 255 s | 3 | 4 | 9 | 7 | 8 | 1 | 0 | 0 | 0 | 68 | 0 | 36 | 36 | 0 | 3 |
| servers, 255 to 270 s | 3 | 3 | 8 | 6 | 7 | 1 | 0 | 0 | 0 | 71 | 0 | 31 | 30 | 0 | 2 |
| servers, 270 to 285 s | 3 | 3 | 7 | 6 | 8 | 1 | 0 | 0 | 0 | 73 | 0 | 27 | 27 | 0 | 2 |
| servers, 285 to 300 s | 2 | 2 | 6 | 5 | 7 | 1 | 0 | 0 | 0 | 77 | 0 | 19 | 19 | 0 | 2 |
| servers, 300 to 315 s | 1 | 1 | 2 | 3 | 4 | 0 | 0 | 0 | 0 | 88 | 0 | 6 | 6 | 0 | 1 |
| servers, 315 to 330 s | 1 | 1 | 3 | 3 | 5 | 0 | 0 | 0 | 0 | 87 | 0 | 8 | 8 | 0 | 1 |
| servers, 330 to 345 s | 1 | 1 | 4 | 4 | 5 | 1 | 0 | 0 | 0 | 83 | 0 | 14 | 14 | 0 | 1 |
| servers, 345 to 346 s | 1 | 0 | 1 | 4 | 5 | 0 | 0 | 0 | 0 | 89 | 0 | 1 | 1 | 0 | 0 |

## bare-again: bare of 250 GB, 62.5 s

Records of 32 nodes, 25 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 4 s to meet, 9 s to prepare, and 1 s afterwards.
Events: 1 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 32 nodes | 52.3 | 53.8 | 62.4 | 8.5 |
| transfer: its link has carried all | 25 servers | 61.4 | 61.7 | 61.7 | 0.1 |
| seal: its disk has written all | 25 servers | 61.4 | 61.7 | 61.7 | 0.0 |
| it has returned | 32 nodes | 53.0 | 53.9 | 62.5 | 8.6 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 54 s | 0 | 5 | 14 | 10 | 19 | 0 | 0 | 0 | 0 | 52 | 0 | 162 | 0 | 0 | 0 |
| servers, 0 to 62 s | 0 | 7 | 22 | 31 | 26 | 4 | 0 | 0 | 0 | 11 | 182 | 0 | 0 | 182 | 21 |
| catalogs, 0 to 62 s | 3 | 3 | 2 | 3 | 5 | 0 | 0 | 0 | 0 | 84 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.8, 8.8, 8.8 | 0.01 | 0.65 | 1.72 | 2.39 | 8219 | 2416 | 373 |
| servers | 7.5, 11.3, 15.0 | 0.02 | 0.39 | 1.19 | 1.41 | 119 | 282 | 410 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 17 | 110 | 475 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m37 | 62.4 | 1.00 | 2.30 | 50 | 87 | 0 | a slower machine |
| node m39 | 54.2 | 1.00 | 1.81 | 38 | 77 | 0 | waiting for others |
| node m50 | 54.1 | 1.00 | 2.26 | 52 | 84 | 0 | a slower machine |
| server m14 | 61.7 | 0.66 | 1.51 | 24 | 21 | 2 | waiting for others |
| server m25 | 61.7 | 0.78 | 1.30 | 25 | 25 | 2 | waiting for others |
| server m17 | 61.7 | 0.71 | 1.47 | 25 | 47 | 4 | waiting for others |

Of the last nodes: 2 a slower machine, 1 waiting for others.
Of the last servers: 3 waiting for others.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 0 | 6 | 14 | 10 | 20 | 0 | 0 | 0 | 0 | 50 | 0 | 165 | 0 | 0 | 0 |
| nodes, 15 to 30 s | 0 | 6 | 14 | 10 | 19 | 0 | 0 | 0 | 0 | 51 | 0 | 167 | 0 | 0 | 0 |
| nodes, 30 to 45 s | 0 | 5 | 14 | 10 | 19 | 0 | 0 | 0 | 0 | 52 | 0 | 162 | 0 | 0 | 0 |
| nodes, 45 to 60 s | 0 | 3 | 8 | 6 | 12 | 0 | 0 | 0 | 0 | 72 | 0 | 90 | 0 | 0 | 0 |
| nodes, 60 to 62 s | 0 | 0 | 1 | 2 | 3 | 0 | 0 | 0 | 0 | 93 | 0 | 12 | 0 | 0 | 0 |
| servers, 0 to 15 s | 0 | 8 | 25 | 35 | 29 | 1 | 0 | 0 | 0 | 2 | 211 | 0 | 0 | 210 | 18 |
| servers, 15 to 30 s | 0 | 8 | 25 | 35 | 29 | 1 | 0 | 0 | 0 | 2 | 214 | 0 | 0 | 213 | 19 |
| servers, 30 to 45 s | 0 | 8 | 24 | 35 | 29 | 2 | 0 | 0 | 0 | 2 | 207 | 0 | 0 | 207 | 24 |
| servers, 45 to 60 s | 0 | 5 | 15 | 22 | 18 | 12 | 0 | 0 | 0 | 28 | 116 | 0 | 0 | 117 | 28 |
| servers, 60 to 62 s | 0 | 1 | 5 | 8 | 5 | 1 | 0 | 0 | 0 | 81 | 15 | 0 | 0 | 15 | 2 |

## small: save of 32 GB, 13.3 s

Records of 32 nodes, 25 servers, 3 catalogs.
The root's plan, transfer and sync took 0.1, 11.7, 1.2 s. For each byte, 1.194 went to or from servers and 0.000 between nodes.
Untimed: 5 s to meet, 4 s to prepare, and 2 s afterwards.
The median node filled its buffers in 3 s. The slowest took: m37 4 s, m50 4 s, m52 4 s.
Events: 2 `reclaim`, 1 `late_entry`, 1 `maintenance_owner`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.4 | 0.6 | 0.7 | 0.1 |
| transfer: its link has carried all | 32 nodes | 10.5 | 11.4 | 12.0 | 0.5 |
| transfer: its link has carried all | 25 servers | 11.7 | 11.8 | 11.8 | 0.0 |
| seal: its disk has written all | 25 servers | 11.8 | 11.9 | 11.9 | 0.0 |
| read-back: its disk has read all | 25 servers | 13.0 | 13.0 | 13.3 | 0.3 |
| commit: its ranks have returned | 32 nodes | 13.2 | 13.3 | 13.3 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 25 | 0 | 11.7 | 23.2 | 23.2 | 0 | 13.1 to 13.2 |
| `server::ExpectServer` | 1081 | 0 | 34.2 | 412.3 | 671.5 | 0 | 0.3 to 10.6 |
| `server::Probe` | 1597 | 0 | 127.8 | 1266.2 | 1964.4 | 178 | 1.3 to 11.8 |
| `server::Replicate` | 50 | 0 | 32.6 | 61.5 | 61.5 | 0 | 0.2 to 13.3 |
| `server::Scrub` | 25 | 0 | 609.1 | 992.1 | 992.1 | 0 | 12.2 to 13.1 |
| `server::Seal` | 25 | 0 | 86.5 | 198.3 | 198.3 | 0 | 12.0 to 12.2 |
| `server::TimeWrites` | 25 | 0 | 2.7 | 4.9 | 4.9 | 0 | 11.9 to 12.0 |
| `server::Write` | 39936 | 957 | 208.2 | 1093.8 | 3704.1 | 1962 | 0.3 to 12.0 |
| a task | 260 | 123077 | 2350 | 5170 | 6000 |  | 0.2 to 11.9 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 11 s | 6 | 6 | 9 | 5 | 12 | 0 | 53 | 0 | 0 | 9 | 0 | 105 | 0 | 0 | 0 |
| servers, 0 to 12 s | 11 | 8 | 18 | 27 | 23 | 1 | 0 | 0 | 0 | 13 | 130 | 0 | 0 | 251 | 11 |
| catalogs, 0 to 13 s | 4 | 3 | 3 | 3 | 6 | 1 | 0 | 0 | 0 | 79 | 0 | 0 | 0 | 1 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 1.1, 1.2, 1.3 | 1.19 | 1.10 | 1.72 | 2.45 | 561 | 251 | 783 |
| servers | 1.0, 1.6, 1.7 | 0.91 | 0.67 | 1.43 | 1.78 | 25 | 188 | 425 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 54 | 102 | 518 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m52 | 12.0 | 1.00 | 2.39 | 45 | 77 | 0 | waiting for others |
| node m56 | 11.9 | 1.00 | 2.11 | 39 | 81 | 0 | a slower machine |
| node m55 | 11.4 | 0.98 | 1.82 | 31 | 58 | 0 | waiting for others |
| server m23 | 11.8 | 0.74 | 1.38 | 34 | 65 | 8 | waiting for others |
| server m15 | 11.8 | 0.94 | 1.06 | 21 | 56 | 7 | waiting for others |
| server m17 | 11.8 | 0.68 | 1.49 | 23 | 60 | 8 | waiting for others |

Of the last nodes: 2 waiting for others, 1 a slower machine.
Of the last servers: 3 waiting for others.
Requests to the median server take 296 ms a MB. The slowest are m3 521 (35% stolen), m7 456 (21% stolen), m23 443 (30% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 13 s | 5 | 5 | 8 | 5 | 11 | 0 | 45 | 0 | 0 | 21 | 0 | 90 | 0 | 0 | 0 |
| servers, 0 to 13 s | 10 | 8 | 17 | 25 | 21 | 3 | 0 | 0 | 0 | 17 | 116 | 0 | 222 | 224 | 13 |

## after-cut: restart of 32 GB, 27.3 s

Records of 32 nodes, 25 servers, 3 catalogs.
The root's plan, transfer and sync took 0.1, 27.0, 0.0 s. For each byte, 1.000 went to or from servers and 0.967 between nodes.
Untimed: 4 s to meet, 7 s to prepare, and 4 s afterwards.
The median node filled its buffers in 4 s. The slowest took: m37 6 s, m50 4 s, m52 4 s.
Events: 4 `reclaim`, 1 `late_entry`, 1 `revocation`, 1 `maintenance_owner`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.2 | 0.2 | 0.2 | 0.0 |
| transfer: its link has carried all | 32 nodes | 22.6 | 26.6 | 27.0 | 0.4 |
| transfer: its link has carried all | 25 servers | 24.4 | 25.0 | 25.2 | 0.2 |
| its disk has read all | 25 servers | 26.6 | 26.8 | 27.0 | 0.2 |
| it has returned | 32 nodes | 27.3 | 27.3 | 27.3 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 63766 | 486 | 11.7 | 95.4 | 944.9 | 1 | 0.2 to 27.1 |
| `post::Relay` | 2580 | 0 | 15.7 | 526.2 | 1041.7 | 0 | 0.2 to 25.5 |
| `server::ExpectServer` | 825 | 0 | 14.2 | 188.9 | 279.0 | 0 | 0.1 to 6.0 |
| `server::Probe` | 93 | 0 | 4.2 | 41.6 | 41.6 | 0 | 1.9 to 22.2 |
| `server::Read` | 33154 | 968 | 48.2 | 373.9 | 777.4 | 52 | 0.1 to 25.6 |
| `server::Replicate` | 75 | 0 | 31.1 | 64.6 | 64.6 | 0 | 0.1 to 27.3 |
| a task | 101 | 316832 | 11780 | 25430 | 26950 |  | 0.2 to 27.1 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 27 s | 7 | 8 | 10 | 11 | 13 | 0 | 1 | 25 | 5 | 19 | 74 | 37 | 0 | 33 | 2 |
| servers, 0 to 25 s | 4 | 4 | 11 | 9 | 9 | 2 | 0 | 0 | 0 | 61 | 0 | 52 | 110 | 0 | 4 |
| catalogs, 0 to 27 s | 3 | 3 | 2 | 3 | 6 | 1 | 0 | 0 | 0 | 82 | 0 | 0 | 0 | 1 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 1.8, 2.8, 4.5 | 1.30 | 1.36 | 1.78 | 2.36 | 102 | 280 | 831 |
| servers | 0.6, 1.4, 1.6 | 0.88 | 0.71 | 2.11 | 1.89 | 338 | 109 | 420 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 4 | 102 | 502 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m34 | 27.0 | 0.84 | 0.94 | 1 | 17 | 0 | waiting for others |
| node m56 | 27.0 | 0.91 | 1.99 | 39 | 69 | 0 | waiting for others |
| node m52 | 26.7 | 0.86 | 2.22 | 39 | 59 | 4 | waiting for others |
| server m3 | 25.2 | 0.46 | 3.06 | 30 | 14 | 1 | waiting for others |
| server m19 | 25.1 | 0.77 | 0.98 | 1 | 5 | 0 | waiting for others |
| server m27 | 25.0 | 0.84 | 2.12 | 38 | 21 | 1 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median node take 29 ms a MB. The slowest are m52 72 (38% stolen), m37 66 (40% stolen), m50 63 (38% stolen).
Requests to the median server take 67 ms a MB. The slowest are m27 85 (36% stolen), m3 76 (28% stolen), m7 75 (28% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 9 | 10 | 12 | 13 | 16 | 0 | 1 | 29 | 7 | 3 | 97 | 46 | 0 | 8 | 0 |
| nodes, 15 to 27 s | 5 | 4 | 6 | 8 | 9 | 0 | 0 | 20 | 3 | 44 | 43 | 24 | 0 | 62 | 3 |
| servers, 0 to 15 s | 6 | 5 | 13 | 10 | 11 | 2 | 0 | 0 | 0 | 53 | 0 | 66 | 138 | 0 | 5 |
| servers, 15 to 27 s | 2 | 2 | 6 | 6 | 7 | 1 | 0 | 0 | 0 | 76 | 0 | 25 | 57 | 0 | 2 |

## lost-server: save of 250 GB, 95.4 s

Records of 32 nodes, 25 servers, 3 catalogs.
The limit by `bare` is 54.5 s, and this is **1.75** times that.
The limit by `bare-again` is 62.5 s, and this is **1.53** times that.
The root's plan, transfer and sync took 0.2, 82.7, 12.1 s. For each byte, 1.270 went to or from servers and 0.000 between nodes.
Untimed: 5 s to meet, 25 s to prepare, and 4 s afterwards.
The median node filled its buffers in 14 s. The slowest took: m30 23 s, m52 23 s, m50 22 s.
Events: 4 `reclaim`, 2 `rebuild`, 1 `late_entry`, 1 `maintenance_owner`, 1 `degraded`, 1 `repair`.
lose-server on m23 after 45.8 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.6 | 0.8 | 0.8 | 0.0 |
| transfer: its link has carried all | 32 nodes | 76.8 | 80.3 | 83.3 | 3.0 |
| transfer: its link has carried all | 25 servers | 81.5 | 81.8 | 82.1 | 0.3 |
| seal: its disk has written all | 25 servers | 93.5 | 94.2 | 94.3 | 0.0 |
| read-back: its disk has read all | 24 servers | 94.9 | 95.3 | 95.3 | 0.1 |
| commit: its ranks have returned | 32 nodes | 95.4 | 95.4 | 95.4 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 72 | 0 | 14.2 | 37.7 | 37.7 | 0 | 84.0 to 95.3 |
| `server::ExpectServer` | 1419 | 0 | 31.1 | 432.9 | 992.1 | 0 | 0.5 to 74.5 |
| `server::Probe` | 17833 | 0 | 163.1 | 1148.5 | 2165.7 | 4145 | 1.5 to 95.2 |
| `server::Read` | 184 | 13 | 7.2 | 241.0 | 265.7 | 0 | 91.2 to 94.6 |
| `server::Replicate` | 49 | 0 | 50.6 | 64.6 | 64.6 | 0 | 0.3 to 95.4 |
| `server::Scrub` | 48 | 0 | 392.6 | 7333.9 | 7333.9 | 0 | 84.0 to 95.2 |
| `server::Seal` | 24 | 0 | 105.2 | 816.2 | 816.2 | 0 | 83.2 to 84.0 |
| `server::SealOwn` | 3854 | 0 | 15.7 | 1539.1 | 2274.0 | 0 | 92.0 to 94.8 |
| `server::TimeWrites` | 24 | 0 | 5.9 | 16.5 | 16.5 | 0 | 83.2 to 83.2 |
| `server::Write` | 306922 | 1034 | 218.6 | 1041.7 | 3359.7 | 22687 | 0.5 to 94.8 |
| a task | 448 | 558036 | 11020 | 33620 | 39310 |  | 0.4 to 94.8 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 80 s | 7 | 5 | 9 | 6 | 11 | 0 | 56 | 0 | 0 | 4 | 0 | 121 | 40 | 0 | 2 |
| servers, 0 to 82 s | 11 | 7 | 20 | 29 | 24 | 1 | 0 | 0 | 0 | 8 | 152 | 0 | 0 | 144 | 11 |
| catalogs, 0 to 95 s | 4 | 3 | 3 | 3 | 8 | 1 | 0 | 0 | 0 | 78 | 0 | 0 | 0 | 0 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 9.3, 10.0, 10.6 | 1.26 | 0.87 | 1.59 | 2.02 | 4406 | 314 | 816 |
| servers | 7.7, 13.1, 14.4 | 0.83 | 0.51 | 1.31 | 1.59 | 136 | 235 | 478 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 191 | 105 | 516 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m37 | 83.3 | 0.94 | 2.15 | 42 | 90 | 6 | a slower machine |
| node m56 | 81.8 | 1.01 | 1.68 | 25 | 93 | 8 | a slower machine |
| node m52 | 81.8 | 1.01 | 1.68 | 25 | 88 | 7 | a slower machine |
| server m14 | 82.1 | 0.65 | 1.66 | 28 | 69 | 4 | waiting for others |
| server m7 | 81.8 | 0.84 | 1.28 | 26 | 43 | 4 | waiting for others |
| server m27 | 81.8 | 0.87 | 1.23 | 35 | 43 | 2 | waiting for others |

Of the last nodes: 3 a slower machine.
Of the last servers: 3 waiting for others.
Requests to the median server take 279 ms a MB. The slowest are m3 517 (32% stolen), m14 505 (26% stolen), m7 458 (23% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 7 | 6 | 9 | 7 | 11 | 0 | 57 | 0 | 0 | 3 | 0 | 118 | 63 | 0 | 2 |
| nodes, 15 to 30 s | 7 | 5 | 10 | 6 | 10 | 0 | 61 | 0 | 0 | 0 | 0 | 130 | 36 | 0 | 1 |
| nodes, 30 to 45 s | 7 | 5 | 10 | 6 | 11 | 0 | 61 | 0 | 0 | 0 | 0 | 129 | 30 | 0 | 1 |
| nodes, 45 to 60 s | 7 | 5 | 9 | 6 | 12 | 0 | 60 | 0 | 0 | 0 | 0 | 122 | 28 | 0 | 1 |
| nodes, 60 to 75 s | 8 | 5 | 10 | 7 | 12 | 0 | 57 | 0 | 0 | 1 | 0 | 122 | 46 | 0 | 2 |
| nodes, 75 to 90 s | 2 | 2 | 3 | 3 | 6 | 0 | 6 | 0 | 0 | 79 | 0 | 29 | 13 | 0 | 1 |
| nodes, 90 to 95 s | 6 | 5 | 4 | 4 | 11 | 0 | 25 | 0 | 0 | 45 | 0 | 40 | 70 | 0 | 3 |
| servers, 0 to 15 s | 11 | 8 | 20 | 29 | 25 | 1 | 0 | 0 | 0 | 6 | 151 | 0 | 0 | 140 | 12 |
| servers, 15 to 30 s | 12 | 7 | 21 | 31 | 26 | 1 | 0 | 0 | 0 | 3 | 166 | 0 | 0 | 157 | 11 |
| servers, 30 to 45 s | 12 | 7 | 21 | 31 | 26 | 1 | 0 | 0 | 0 | 3 | 165 | 0 | 0 | 156 | 12 |
| servers, 45 to 60 s | 11 | 7 | 20 | 29 | 24 | 2 | 0 | 0 | 0 | 7 | 156 | 0 | 0 | 145 | 12 |
| servers, 60 to 75 s | 11 | 7 | 20 | 29 | 23 | 1 | 0 | 0 | 0 | 9 | 157 | 0 | 0 | 147 | 11 |
| servers, 75 to 90 s | 11 | 6 | 7 | 10 | 8 | 18 | 0 | 0 | 0 | 40 | 38 | 0 | 759 | 39 | 27 |
| servers, 90 to 95 s | 7 | 6 | 9 | 13 | 10 | 4 | 0 | 0 | 0 | 52 | 51 | 0 | 65 | 51 | 10 |
