
## in-job: save of 250 GB, 69.5 s

Records of 32 nodes, 25 servers, 3 catalogs.
The limit by `bare` is 50.4 s, and this is **1.38** times that.
The root's plan, transfer and sync took 0.2, 68.6, 0.5 s. For each byte, 1.129 went to or from servers and 0.000 between nodes.
Untimed: 3 s to meet, 20 s to prepare, and 3 s afterwards.
The median node filled its buffers in 15 s. The slowest took: m45 19 s, m35 19 s, m38 18 s.
Events: 2 `reclaim`, 1 `disk_hung`, 1 `disk_back`, 1 `late_entry`, 1 `maintenance_owner`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.5 | 0.6 | 1.0 | 0.4 |
| transfer: its link has carried all | 32 nodes | 63.2 | 64.8 | 68.8 | 4.0 |
| transfer: its link has carried all | 25 servers | 67.8 | 68.1 | 68.2 | 0.1 |
| seal: its disk has written all | 25 servers | 68.0 | 68.2 | 68.3 | 0.1 |
| read-back: its disk has read all | 25 servers | 68.7 | 68.9 | 69.0 | 0.1 |
| commit: its ranks have returned | 32 nodes | 69.5 | 69.5 | 69.5 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 25 | 0 | 10.1 | 20.0 | 20.0 | 0 | 69.4 to 69.4 |
| `server::ExpectServer` | 1136 | 0 | 41.6 | 392.6 | 671.5 | 0 | 0.4 to 62.8 |
| `server::Probe` | 2123 | 0 | 86.5 | 777.4 | 1329.6 | 98 | 1.4 to 69.1 |
| `server::ReadBack` | 25 | 0 | 37.7 | 55.8 | 55.8 | 0 | 69.3 to 69.4 |
| `server::Replicate` | 50 | 0 | 26.8 | 45.9 | 45.9 | 0 | 0.2 to 69.5 |
| `server::Seal` | 25 | 0 | 82.4 | 392.6 | 392.6 | 0 | 68.9 to 69.3 |
| `server::TimeWrites` | 25 | 0 | 2.7 | 4.9 | 4.9 | 0 | 68.9 to 68.9 |
| `server::Write` | 272304 | 1036 | 339.2 | 857.0 | 2062.6 | 826 | 0.4 to 68.9 |
| a task | 264 | 946970 | 15450 | 27880 | 29630 |  | 0.3 to 68.9 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 65 s | 7 | 5 | 10 | 8 | 9 | 0 | 59 | 0 | 0 | 3 | 0 | 135 | 56 | 0 | 2 |
| servers, 0 to 68 s | 7 | 9 | 21 | 30 | 23 | 3 | 0 | 0 | 0 | 8 | 166 | 0 | 165 | 165 | 20 |
| catalogs, 0 to 69 s | 4 | 3 | 3 | 2 | 1 | 1 | 0 | 0 | 0 | 86 | 0 | 0 | 0 | 1 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.7, 8.8, 9.3 | 1.00 | 0.71 | 1.54 | 1.39 | 7580 | 275 | 806 |
| servers | 8.0, 11.3, 13.7 | 0.45 | 0.52 | 1.26 | 1.39 | 167 | 217 | 435 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 282 | 102 | 512 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m48 | 68.8 | 1.05 | 1.94 | 38 | 94 | 8 | a slower machine |
| node m52 | 68.7 | 1.05 | 1.83 | 43 | 90 | 9 | a slower machine |
| node m40 | 65.7 | 1.05 | 1.13 | 10 | 84 | 8 | a slower machine |
| server m5 | 68.2 | 0.80 | 1.31 | 25 | 45 | 5 | waiting for others |
| server m20 | 68.2 | 0.76 | 0.97 | 15 | 20 | 4 | waiting for others |
| server m16 | 68.1 | 0.78 | 1.32 | 25 | 30 | 4 | waiting for others |

Of the last nodes: 3 a slower machine.
Of the last servers: 3 waiting for others.
Requests to the median server take 343 ms a MB. The slowest are m12 405 (26% stolen), m16 389 (25% stolen), m5 386 (25% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 6 | 5 | 10 | 8 | 10 | 0 | 58 | 0 | 0 | 2 | 0 | 130 | 82 | 0 | 3 |
| nodes, 15 to 30 s | 7 | 5 | 11 | 8 | 10 | 0 | 60 | 0 | 0 | 0 | 0 | 140 | 51 | 0 | 2 |
| nodes, 30 to 45 s | 7 | 4 | 11 | 8 | 9 | 0 | 61 | 0 | 0 | 0 | 0 | 141 | 40 | 0 | 1 |
| nodes, 45 to 60 s | 7 | 5 | 10 | 8 | 9 | 0 | 62 | 0 | 0 | 0 | 0 | 136 | 52 | 0 | 2 |
| nodes, 60 to 69 s | 4 | 3 | 5 | 4 | 6 | 0 | 20 | 0 | 0 | 58 | 0 | 69 | 31 | 0 | 1 |
| servers, 0 to 15 s | 7 | 10 | 22 | 30 | 24 | 1 | 0 | 0 | 0 | 6 | 166 | 0 | 147 | 163 | 14 |
| servers, 15 to 30 s | 8 | 9 | 22 | 32 | 25 | 1 | 0 | 0 | 0 | 3 | 180 | 0 | 175 | 180 | 17 |
| servers, 30 to 45 s | 8 | 9 | 22 | 31 | 24 | 3 | 0 | 0 | 0 | 3 | 179 | 0 | 173 | 177 | 22 |
| servers, 45 to 60 s | 8 | 8 | 21 | 30 | 23 | 6 | 0 | 0 | 0 | 4 | 173 | 0 | 171 | 173 | 27 |
| servers, 60 to 69 s | 5 | 6 | 13 | 19 | 12 | 4 | 0 | 0 | 0 | 41 | 89 | 0 | 134 | 94 | 16 |

## in-job-restart: restart of 250 GB, 76.7 s

Records of 32 nodes, 25 servers, 3 catalogs.
The limit by `bare` is 50.4 s, and this is **1.52** times that.
The root's plan, transfer and sync took 1.8, 74.5, 0.0 s. For each byte, 1.000 went to or from servers and 0.021 between nodes.
Untimed: 1 s to meet, 16 s to prepare, and 9 s afterwards.
The median node filled its buffers in 10 s. The slowest took: m35 16 s, m43 12 s, m31 11 s.
Events: 10 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.3 | 0.3 | 0.9 | 0.6 |
| transfer: its link has carried all | 32 nodes | 70.2 | 75.1 | 76.3 | 1.1 |
| transfer: its link has carried all | 25 servers | 72.5 | 72.8 | 72.8 | 0.0 |
| seal: its disk has written all | 14 servers | 39.3 | 73.8 | 74.3 | 0.5 |
| its disk has read all | 25 servers | 72.4 | 72.7 | 72.8 | 0.1 |
| it has returned | 32 nodes | 76.7 | 76.7 | 76.7 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 28583 | 202 | 8.3 | 639.5 | 2387.7 | 92 | 0.3 to 76.5 |
| `post::Relay` | 17514 | 1 | 12.3 | 179.9 | 899.9 | 0 | 0.3 to 74.2 |
| `server::ExpectServer` | 1277 | 0 | 55.8 | 432.9 | 899.9 | 0 | 0.3 to 67.4 |
| `server::Probe` | 12032 | 0 | 110.4 | 705.1 | 1205.9 | 1683 | 3.0 to 74.0 |
| `server::Read` | 265513 | 945 | 134.2 | 816.2 | 1266.2 | 23263 | 0.1 to 75.8 |
| `server::Replicate` | 75 | 0 | 24.3 | 37.7 | 37.7 | 0 | 0.1 to 76.6 |
| a task | 468 | 534188 | 9830 | 18580 | 19270 |  | 0.2 to 76.5 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 75 s | 6 | 5 | 10 | 15 | 12 | 1 | 39 | 2 | 3 | 7 | 113 | 3 | 29 | 147 | 9 |
| servers, 0 to 73 s | 8 | 12 | 28 | 13 | 24 | 1 | 0 | 0 | 0 | 15 | 0 | 146 | 146 | 0 | 8 |
| catalogs, 0 to 77 s | 4 | 2 | 2 | 2 | 4 | 0 | 0 | 0 | 0 | 85 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.2, 8.7, 9.4 | 1.04 | 0.92 | 1.76 | 2.02 | 296 | 320 | 844 |
| servers | 7.5, 10.8, 13.1 | 0.52 | 0.80 | 1.93 | 1.63 | 3370 | 248 | 432 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 101 | 107 | 510 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m36 | 76.3 | 1.05 | 0.83 | 9 | 16 | 0 | waiting for others |
| node m52 | 76.2 | 1.00 | 1.70 | 50 | 93 | 9 | a slower machine |
| node m44 | 75.2 | 1.01 | 0.82 | 3 | 16 | 0 | waiting for others |
| server m19 | 72.8 | 0.89 | 1.18 | 22 | 9 | 1 | waiting for others |
| server m22 | 72.8 | 0.98 | 1.13 | 27 | 22 | 1 | waiting for others |
| server m23 | 72.8 | 0.80 | 1.45 | 35 | 39 | 3 | waiting for others |

Of the last nodes: 2 waiting for others, 1 a slower machine.
Of the last servers: 3 waiting for others.
Requests to the median node take 133 ms a MB. The slowest are m52 484 (49% stolen), m47 233 (25% stolen), m35 231 (4% stolen).
Requests to the median server take 149 ms a MB. The slowest are m23 587 (34% stolen), m17 512 (28% stolen), m24 454 (28% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 6 | 5 | 10 | 15 | 11 | 1 | 39 | 0 | 2 | 9 | 108 | 1 | 26 | 114 | 8 |
| nodes, 15 to 30 s | 6 | 5 | 11 | 16 | 12 | 1 | 47 | 0 | 2 | 0 | 125 | 1 | 21 | 167 | 8 |
| nodes, 30 to 45 s | 6 | 5 | 11 | 17 | 13 | 1 | 44 | 0 | 2 | 0 | 126 | 1 | 28 | 181 | 11 |
| nodes, 45 to 60 s | 7 | 6 | 11 | 17 | 12 | 1 | 44 | 0 | 3 | 0 | 123 | 1 | 36 | 176 | 10 |
| nodes, 60 to 75 s | 5 | 5 | 8 | 12 | 9 | 0 | 23 | 7 | 5 | 25 | 84 | 10 | 35 | 101 | 7 |
| nodes, 75 to 77 s | 1 | 1 | 1 | 2 | 4 | 0 | 0 | 3 | 0 | 87 | 4 | 3 | 0 | 2 | 0 |
| servers, 0 to 15 s | 7 | 11 | 27 | 12 | 24 | 1 | 0 | 0 | 0 | 18 | 0 | 138 | 139 | 0 | 8 |
| servers, 15 to 30 s | 8 | 13 | 31 | 14 | 26 | 1 | 0 | 0 | 0 | 8 | 0 | 159 | 159 | 1 | 9 |
| servers, 30 to 45 s | 8 | 13 | 31 | 13 | 27 | 1 | 0 | 0 | 0 | 7 | 0 | 161 | 161 | 1 | 9 |
| servers, 45 to 60 s | 8 | 12 | 30 | 13 | 25 | 1 | 0 | 0 | 0 | 10 | 0 | 157 | 157 | 0 | 9 |
| servers, 60 to 75 s | 5 | 8 | 19 | 10 | 14 | 2 | 0 | 0 | 0 | 43 | 0 | 95 | 95 | 0 | 6 |
| servers, 75 to 77 s | 0 | 0 | 1 | 2 | 2 | 0 | 0 | 0 | 0 | 93 | 0 | 2 | 2 | 0 | 0 |

## bare: bare of 250 GB, 50.4 s

Records of 32 nodes, 25 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 3 s to meet, 4 s to prepare, and 1 s afterwards.
Events: 1 `disk_hung`, 1 `disk_back`, 1 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 32 nodes | 48.9 | 49.7 | 49.9 | 0.2 |
| transfer: its link has carried all | 25 servers | 49.4 | 49.6 | 49.7 | 0.1 |
| seal: its disk has written all | 25 servers | 49.4 | 49.6 | 50.3 | 0.7 |
| it has returned | 32 nodes | 50.4 | 50.4 | 50.4 | 0.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 50 s | 0 | 5 | 15 | 11 | 13 | 0 | 0 | 0 | 0 | 55 | 0 | 177 | 0 | 0 | 0 |
| servers, 0 to 50 s | 0 | 8 | 24 | 35 | 29 | 1 | 0 | 0 | 0 | 2 | 227 | 0 | 0 | 226 | 21 |
| catalogs, 0 to 50 s | 4 | 2 | 2 | 2 | 1 | 0 | 0 | 0 | 0 | 88 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.8, 8.8, 8.8 | 0.01 | 0.58 | 1.67 | 1.48 | 7809 | 2392 | 373 |
| servers | 7.0, 11.1, 17.3 | 0.02 | 0.36 | 1.07 | 1.27 | 94 | 293 | 408 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 49 | 107 | 477 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m30 | 49.9 | 1.00 | 0.80 | 3 | 53 | 0 | waiting for others |
| node m57 | 49.9 | 1.00 | 1.21 | 17 | 63 | 0 | waiting for others |
| node m52 | 49.8 | 1.00 | 1.90 | 55 | 58 | 0 | waiting for others |
| server m21 | 49.7 | 0.87 | 1.04 | 25 | 25 | 95 | its disk |
| server m12 | 49.6 | 0.63 | 1.60 | 32 | 94 | 14 | a slower machine |
| server m4 | 49.6 | 1.00 | 1.00 | 29 | 92 | 79 | busy with late work |

Of the last nodes: 3 waiting for others.
Of the last servers: 1 its disk, 1 a slower machine, 1 busy with late work.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 0 | 6 | 15 | 11 | 15 | 0 | 0 | 0 | 0 | 52 | 0 | 181 | 0 | 0 | 0 |
| nodes, 15 to 30 s | 0 | 6 | 15 | 12 | 13 | 0 | 0 | 0 | 0 | 55 | 0 | 180 | 0 | 0 | 0 |
| nodes, 30 to 45 s | 0 | 4 | 15 | 12 | 13 | 0 | 0 | 0 | 0 | 56 | 0 | 177 | 0 | 0 | 0 |
| nodes, 45 to 50 s | 0 | 3 | 11 | 9 | 11 | 0 | 0 | 0 | 0 | 66 | 0 | 134 | 0 | 0 | 0 |
| servers, 0 to 15 s | 0 | 9 | 24 | 35 | 29 | 0 | 0 | 0 | 0 | 2 | 231 | 0 | 0 | 230 | 17 |
| servers, 15 to 30 s | 0 | 8 | 24 | 35 | 29 | 1 | 0 | 0 | 0 | 2 | 230 | 0 | 0 | 230 | 16 |
| servers, 30 to 45 s | 0 | 8 | 24 | 35 | 29 | 1 | 0 | 0 | 0 | 2 | 226 | 0 | 0 | 226 | 26 |
| servers, 45 to 50 s | 0 | 6 | 19 | 28 | 23 | 10 | 0 | 0 | 0 | 13 | 173 | 0 | 0 | 177 | 33 |

## faults: save of 250 GB, 119.0 s

Records of 16 nodes, 16 aggregators, 25 servers, 3 catalogs.
The limit by `bare` is 50.4 s, and this is **2.36** times that.
The root's plan, transfer and sync took 0.2, 113.4, 5.2 s. For each byte, 1.146 went to or from servers and 0.600 between nodes.
Untimed: 3 s to meet, 20 s to prepare, and 4 s afterwards.
The median node filled its buffers in 14 s. The slowest took: m56 19 s, m45 17 s, m40 16 s.
Events: 15 `revocation`, 2 `maintenance_owner`, 2 `reclaim`, 1 `late_entry`, 1 `rebuild`.
lose-server on m23 after 38.7 s.
kill-aggregator on m37 after 13.7 s.
pause-aggregator on m51 after 23.4 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 aggregators | 0.5 | 0.6 | 0.7 | 0.1 |
| transfer: its link has carried all | 16 nodes | 100.6 | 113.4 | 113.7 | 0.3 |
| transfer: its link has carried all | 16 aggregators | 103.6 | 112.0 | 113.4 | 1.4 |
| transfer: its link has carried all | 25 servers | 111.5 | 112.0 | 113.0 | 1.0 |
| seal: its disk has written all | 25 servers | 116.9 | 117.3 | 118.0 | 0.7 |
| read-back: its disk has read all | 25 servers | 117.8 | 118.3 | 118.5 | 0.2 |
| commit: its ranks have returned | 16 nodes | 119.0 | 119.0 | 119.0 | 0.0 |
| commit: its ranks have returned | 16 aggregators | 119.0 | 119.0 | 119.0 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 24 | 0 | 18.2 | 36.0 | 36.0 | 0 | 118.8 to 118.9 |
| `server::Delete` | 74 | 0 | 10.6 | 121.7 | 121.7 | 0 | 13.8 to 106.0 |
| `server::ExpectServer` | 421 | 0 | 18.2 | 127.8 | 198.3 | 0 | 0.4 to 12.4 |
| `server::Fence` | 146 | 0 | 7.2 | 64.6 | 64.6 | 0 | 13.7 to 118.7 |
| `server::Inventory` | 98 | 0 | 7.5 | 148.0 | 148.0 | 0 | 13.8 to 105.9 |
| `server::Probe` | 970 | 0 | 5.9 | 163.1 | 293.0 | 1 | 1.8 to 118.8 |
| `server::Read` | 144 | 12 | 6.8 | 67.8 | 105.2 | 0 | 114.0 to 117.5 |
| `server::ReadBack` | 24 | 0 | 53.1 | 198.3 | 198.3 | 0 | 118.6 to 118.8 |
| `server::Replicate` | 49 | 0 | 48.2 | 58.6 | 58.6 | 0 | 0.2 to 119.0 |
| `server::Seal` | 24 | 0 | 110.4 | 339.2 | 339.2 | 0 | 113.7 to 114.1 |
| `server::SealOwn` | 2720 | 0 | 8.3 | 67.8 | 155.4 | 0 | 114.2 to 118.6 |
| `server::TimeWrites` | 24 | 0 | 6.2 | 11.1 | 11.1 | 0 | 113.7 to 113.7 |
| `server::Write` | 279477 | 1030 | 67.8 | 293.0 | 777.4 | 207 | 0.4 to 118.6 |
| `share::Pull` | 11234 | 13475 | 432.9 | 3199.7 | 7333.9 | 47 | 0.3 to 118.5 |
| a task | 510 | 490196 | 3510 | 33510 | 50210 |  | 0.3 to 118.6 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 113 s | 3 | 3 | 7 | 5 | 16 | 0 | 0 | 0 | 0 | 67 | 0 | 72 | 29 | 0 | 1 |
| aggregators, 0 to 112 s | 7 | 7 | 17 | 15 | 14 | 0 | 1 | 13 | 14 | 12 | 80 | 167 | 22 | 0 | 2 |
| servers, 0 to 112 s | 6 | 6 | 16 | 22 | 11 | 3 | 0 | 0 | 0 | 37 | 101 | 0 | 101 | 101 | 12 |
| catalogs, 0 to 119 s | 4 | 3 | 3 | 3 | 4 | 1 | 0 | 0 | 0 | 82 | 0 | 0 | 0 | 1 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.2, 8.7, 9.3 | 0.82 | 0.82 | 1.84 | 4.28 | 4966 | 199 | 707 |
| aggregators | 10.9, 28.5, 38.5 | 0.61 | 0.57 | 1.35 | 1.16 | 2353 | 361 | 442 |
| servers | 5.0, 12.0, 12.0 | 0.56 | 0.62 | 1.59 | 1.11 | 45 | 178 | 404 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 38 | 105 | 507 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m50 | 113.7 | 0.98 | 1.15 | 13 | 3 | 0 | waiting for others |
| node m46 | 113.4 | 0.96 | 2.18 | 35 | 59 | 1 | waiting for others |
| node m56 | 112.1 | 1.01 | 2.54 | 48 | 75 | 3 | waiting for others |
| aggregator m39 | 113.4 | 1.07 | 1.28 | 16 | 55 | 0 | waiting for others |
| aggregator m29 | 112.0 | 1.36 | 0.91 | 13 | 18 | 0 | more work |
| aggregator m59 | 111.8 | 0.99 | 0.94 | 8 | 41 | 0 | waiting for others |
| server m25 | 113.0 | 0.89 | 0.99 | 7 | 7 | 1 | waiting for others |
| server m12 | 112.7 | 0.89 | 1.52 | 23 | 22 | 1 | waiting for others |
| server m8 | 112.0 | 0.98 | 1.17 | 16 | 18 | 2 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last aggregators: 2 waiting for others, 1 more work.
Of the last servers: 3 waiting for others.
Requests to the median node take 32 ms a MB. The slowest are m56 114 (47% stolen), m52 96 (51% stolen), m44 59 (28% stolen).
Requests to the median aggregator take 61 ms a MB. The slowest are m37 149 (16% stolen), m35 92 (16% stolen), m45 78 (40% stolen).
Requests to the median server take 79 ms a MB. The slowest are m12 100 (23% stolen), m23 94 (5% stolen), m20 93 (28% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 3 | 4 | 7 | 5 | 14 | 0 | 0 | 0 | 0 | 66 | 0 | 78 | 62 | 0 | 2 |
| nodes, 15 to 30 s | 3 | 3 | 8 | 6 | 17 | 0 | 0 | 0 | 0 | 61 | 0 | 89 | 32 | 0 | 1 |
| nodes, 30 to 45 s | 3 | 3 | 7 | 5 | 16 | 0 | 0 | 0 | 0 | 65 | 0 | 79 | 23 | 0 | 1 |
| nodes, 45 to 60 s | 3 | 3 | 7 | 5 | 19 | 0 | 0 | 0 | 0 | 63 | 0 | 74 | 21 | 0 | 1 |
| nodes, 60 to 75 s | 3 | 3 | 7 | 6 | 19 | 0 | 0 | 0 | 0 | 62 | 0 | 81 | 25 | 0 | 1 |
| nodes, 75 to 90 s | 3 | 3 | 7 | 5 | 16 | 0 | 0 | 0 | 0 | 65 | 0 | 81 | 26 | 0 | 1 |
| nodes, 90 to 105 s | 2 | 2 | 5 | 5 | 14 | 0 | 0 | 0 | 0 | 71 | 0 | 56 | 26 | 0 | 2 |
| nodes, 105 to 119 s | 2 | 3 | 4 | 4 | 9 | 0 | 0 | 0 | 0 | 78 | 0 | 40 | 32 | 0 | 1 |
| aggregators, 0 to 15 s | 11 | 12 | 22 | 16 | 18 | 0 | 3 | 1 | 15 | 2 | 77 | 254 | 70 | 0 | 7 |
| aggregators, 15 to 30 s | 8 | 7 | 19 | 16 | 16 | 0 | 0 | 12 | 16 | 5 | 94 | 185 | 15 | 0 | 1 |
| aggregators, 30 to 45 s | 7 | 6 | 16 | 15 | 13 | 0 | 0 | 21 | 14 | 8 | 86 | 154 | 9 | 0 | 0 |
| aggregators, 45 to 60 s | 8 | 7 | 18 | 15 | 16 | 0 | 0 | 12 | 15 | 9 | 82 | 177 | 14 | 0 | 1 |
| aggregators, 60 to 75 s | 8 | 8 | 19 | 16 | 18 | 0 | 0 | 8 | 15 | 8 | 91 | 190 | 19 | 0 | 1 |
| aggregators, 75 to 90 s | 8 | 7 | 18 | 16 | 15 | 0 | 0 | 10 | 15 | 10 | 92 | 173 | 29 | 0 | 1 |
| aggregators, 90 to 105 s | 5 | 5 | 13 | 13 | 10 | 0 | 0 | 26 | 11 | 18 | 70 | 109 | 12 | 0 | 1 |
| aggregators, 105 to 119 s | 4 | 3 | 6 | 8 | 6 | 0 | 1 | 13 | 6 | 54 | 43 | 37 | 9 | 0 | 0 |
| servers, 0 to 15 s | 7 | 9 | 21 | 30 | 23 | 2 | 0 | 0 | 0 | 9 | 163 | 0 | 156 | 162 | 20 |
| servers, 15 to 30 s | 6 | 7 | 18 | 24 | 11 | 3 | 0 | 0 | 0 | 31 | 114 | 0 | 118 | 114 | 12 |
| servers, 30 to 45 s | 5 | 6 | 16 | 21 | 9 | 3 | 0 | 0 | 0 | 40 | 92 | 0 | 92 | 92 | 9 |
| servers, 45 to 60 s | 6 | 7 | 18 | 23 | 10 | 3 | 0 | 0 | 0 | 33 | 107 | 0 | 104 | 106 | 11 |
| servers, 60 to 75 s | 6 | 7 | 18 | 24 | 11 | 4 | 0 | 0 | 0 | 29 | 113 | 0 | 114 | 113 | 14 |
| servers, 75 to 90 s | 6 | 6 | 17 | 22 | 9 | 5 | 0 | 0 | 0 | 35 | 102 | 0 | 100 | 102 | 14 |
| servers, 90 to 105 s | 4 | 4 | 11 | 15 | 7 | 3 | 0 | 0 | 0 | 56 | 60 | 0 | 63 | 60 | 7 |
| servers, 105 to 119 s | 2 | 3 | 5 | 7 | 6 | 2 | 0 | 0 | 0 | 77 | 21 | 0 | 21 | 22 | 4 |

## faults-restart: restart of 250 GB, 141.9 s

Records of 16 nodes, 16 aggregators, 25 servers, 3 catalogs.
The limit by `bare` is 50.4 s, and this is **2.82** times that.
The root's plan, transfer and sync took 2.3, 139.3, 0.0 s. For each byte, 1.000 went to or from servers and 0.557 between nodes.
Untimed: 1 s to meet, 15 s to prepare, and 9 s afterwards.
The median node filled its buffers in 11 s. The slowest took: m45 15 s, m43 15 s, m35 14 s.
Events: 18 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 14 aggregators | 0.3 | 0.4 | 0.4 | 0.0 |
| transfer: its link has carried all | 16 nodes | 133.5 | 141.6 | 141.6 | 0.0 |
| transfer: its link has carried all | 16 aggregators | 139.1 | 141.0 | 141.6 | 0.5 |
| transfer: its link has carried all | 24 servers | 139.3 | 139.6 | 139.6 | 0.0 |
| its disk has read all | 24 servers | 139.3 | 139.5 | 139.6 | 0.1 |
| it has returned | 16 nodes | 141.9 | 141.9 | 141.9 | 0.0 |
| it has returned | 16 aggregators | 141.9 | 141.9 | 141.9 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 271587 | 939 | 105.2 | 671.5 | 2764.1 | 279 | 0.3 to 141.7 |
| `server::ExpectServer` | 28 | 0 | 5.4 | 74.7 | 74.7 | 0 | 2.6 to 105.8 |
| `server::Probe` | 930 | 0 | 7.2 | 198.3 | 526.2 | 1 | 2.6 to 138.7 |
| `server::Read` | 248739 | 1027 | 67.8 | 307.6 | 1396.0 | 684 | 0.1 to 141.5 |
| `server::Replicate` | 72 | 0 | 31.1 | 43.7 | 43.7 | 0 | 0.1 to 141.9 |
| a task | 450 | 555556 | 5820 | 30440 | 59270 |  | 0.3 to 141.7 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 142 s | 4 | 4 | 5 | 8 | 10 | 0 | 0 | 0 | 0 | 68 | 57 | 0 | 2 | 79 | 3 |
| aggregators, 0 to 141 s | 8 | 8 | 14 | 16 | 12 | 0 | 0 | 14 | 9 | 18 | 121 | 65 | 22 | 81 | 5 |
| servers, 0 to 140 s | 5 | 5 | 15 | 10 | 9 | 2 | 0 | 0 | 0 | 55 | 0 | 74 | 73 | 0 | 4 |
| catalogs, 0 to 142 s | 3 | 2 | 2 | 3 | 4 | 0 | 0 | 0 | 0 | 85 | 0 | 0 | 0 | 1 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 7.7, 7.8, 10.2 | 1.44 | 1.33 | 1.79 | 3.66 | 74 | 229 | 766 |
| aggregators | 8.1, 26.2, 39.4 | 0.87 | 0.86 | 1.49 | 1.30 | 5352 | 382 | 493 |
| servers | 0.0, 10.7, 11.0 | 0.61 | 0.69 | 1.97 | 1.25 | 5923 | 179 | 402 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 14 | 110 | 495 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m38 | 141.6 | 1.00 | 0.65 | 1 | 14 | 3 | waiting for others |
| node m56 | 141.6 | 1.05 | 1.78 | 29 | 84 | 9 | a slower machine |
| node m34 | 141.3 | 1.12 | 1.01 | 7 | 89 | 13 | more work |
| aggregator m47 | 141.6 | 0.98 | 1.19 | 23 | 30 | 0 | waiting for others |
| aggregator m31 | 141.0 | 1.17 | 0.97 | 13 | 55 | 0 | more work |
| aggregator m35 | 140.3 | 0.76 | 1.81 | 23 | 70 | 0 | waiting for others |
| server m20 | 139.6 | 1.00 | 1.41 | 23 | 27 | 3 | waiting for others |
| server m12 | 139.6 | 0.95 | 1.31 | 12 | 24 | 2 | waiting for others |
| server m7 | 139.6 | 0.99 | 0.88 | 3 | 18 | 2 | waiting for others |

Of the last nodes: 1 waiting for others, 1 a slower machine, 1 more work.
Of the last aggregators: 2 waiting for others, 1 more work.
Of the last servers: 3 waiting for others.
Requests to the median node take 174 ms a MB. The slowest are m52 492 (48% stolen), m56 291 (29% stolen), m42 276 (15% stolen).
Requests to the median aggregator take 80 ms a MB. The slowest are m51 179 (8% stolen), m37 153 (3% stolen), m35 126 (23% stolen).
Requests to the median server take 79 ms a MB. The slowest are m8 103 (23% stolen), m12 99 (12% stolen), m16 93 (12% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 1 | 1 | 1 | 2 | 5 | 0 | 0 | 0 | 0 | 89 | 3 | 0 | 0 | 11 | 0 |
| nodes, 15 to 30 s | 4 | 4 | 4 | 8 | 8 | 0 | 0 | 0 | 0 | 72 | 52 | 0 | 1 | 63 | 2 |
| nodes, 30 to 45 s | 7 | 7 | 9 | 14 | 17 | 0 | 0 | 0 | 0 | 46 | 102 | 0 | 2 | 117 | 4 |
| nodes, 45 to 60 s | 7 | 6 | 9 | 14 | 16 | 0 | 0 | 0 | 0 | 49 | 100 | 0 | 3 | 133 | 5 |
| nodes, 60 to 75 s | 4 | 4 | 5 | 8 | 12 | 0 | 0 | 0 | 0 | 66 | 62 | 0 | 2 | 89 | 4 |
| nodes, 75 to 90 s | 2 | 2 | 2 | 3 | 6 | 0 | 0 | 0 | 0 | 85 | 20 | 0 | 0 | 24 | 1 |
| nodes, 90 to 105 s | 1 | 1 | 1 | 2 | 4 | 0 | 0 | 0 | 0 | 90 | 3 | 0 | 0 | 35 | 1 |
| nodes, 105 to 120 s | 6 | 5 | 7 | 12 | 12 | 1 | 0 | 0 | 0 | 57 | 87 | 0 | 4 | 114 | 4 |
| nodes, 120 to 135 s | 7 | 5 | 8 | 12 | 13 | 0 | 0 | 0 | 0 | 54 | 89 | 0 | 6 | 130 | 5 |
| nodes, 135 to 142 s | 2 | 3 | 3 | 6 | 9 | 0 | 0 | 0 | 0 | 77 | 33 | 0 | 3 | 73 | 4 |
| aggregators, 0 to 15 s | 15 | 16 | 13 | 18 | 14 | 0 | 2 | 0 | 4 | 18 | 176 | 3 | 56 | 191 | 13 |
| aggregators, 15 to 30 s | 13 | 14 | 16 | 20 | 14 | 0 | 0 | 3 | 9 | 11 | 173 | 55 | 36 | 147 | 11 |
| aggregators, 30 to 45 s | 6 | 6 | 17 | 16 | 12 | 0 | 0 | 16 | 15 | 11 | 117 | 107 | 4 | 33 | 2 |
| aggregators, 45 to 60 s | 6 | 5 | 18 | 17 | 11 | 0 | 0 | 19 | 14 | 9 | 120 | 112 | 0 | 38 | 1 |
| aggregators, 60 to 75 s | 5 | 5 | 15 | 15 | 11 | 0 | 0 | 28 | 11 | 10 | 102 | 84 | 4 | 40 | 1 |
| aggregators, 75 to 90 s | 2 | 2 | 6 | 7 | 8 | 0 | 0 | 22 | 5 | 47 | 37 | 29 | 2 | 22 | 1 |
| aggregators, 90 to 105 s | 12 | 12 | 10 | 15 | 11 | 0 | 1 | 2 | 3 | 33 | 130 | 4 | 66 | 177 | 12 |
| aggregators, 105 to 120 s | 9 | 10 | 17 | 18 | 15 | 0 | 0 | 9 | 10 | 10 | 144 | 95 | 27 | 64 | 5 |
| aggregators, 120 to 135 s | 6 | 5 | 17 | 17 | 13 | 0 | 0 | 22 | 13 | 6 | 120 | 108 | 9 | 49 | 3 |
| aggregators, 135 to 142 s | 3 | 2 | 7 | 8 | 9 | 0 | 0 | 24 | 6 | 41 | 44 | 41 | 2 | 9 | 0 |
| servers, 0 to 15 s | 7 | 8 | 22 | 12 | 10 | 2 | 0 | 0 | 0 | 38 | 0 | 113 | 113 | 0 | 7 |
| servers, 15 to 30 s | 7 | 8 | 21 | 13 | 10 | 3 | 0 | 0 | 0 | 39 | 0 | 109 | 108 | 0 | 6 |
| servers, 30 to 45 s | 4 | 5 | 14 | 10 | 10 | 2 | 0 | 0 | 0 | 54 | 0 | 73 | 73 | 0 | 4 |
| servers, 45 to 60 s | 4 | 5 | 14 | 10 | 9 | 2 | 0 | 0 | 0 | 55 | 0 | 71 | 70 | 0 | 4 |
| servers, 60 to 75 s | 3 | 4 | 11 | 9 | 10 | 2 | 0 | 0 | 0 | 61 | 0 | 53 | 52 | 0 | 3 |
| servers, 75 to 90 s | 1 | 1 | 5 | 4 | 7 | 1 | 0 | 0 | 0 | 80 | 0 | 18 | 18 | 0 | 1 |
| servers, 90 to 105 s | 5 | 6 | 16 | 10 | 9 | 2 | 0 | 0 | 0 | 53 | 0 | 84 | 84 | 0 | 5 |
| servers, 105 to 120 s | 6 | 6 | 17 | 12 | 9 | 3 | 0 | 0 | 0 | 48 | 0 | 88 | 88 | 0 | 5 |
| servers, 120 to 135 s | 4 | 4 | 14 | 10 | 8 | 2 | 0 | 0 | 0 | 58 | 0 | 67 | 67 | 0 | 4 |
| servers, 135 to 142 s | 2 | 1 | 6 | 5 | 5 | 1 | 0 | 0 | 0 | 80 | 0 | 23 | 23 | 0 | 1 |

## lost-server: save of 250 GB, 76.6 s

Records of 32 nodes, 25 servers, 3 catalogs.
The limit by `bare` is 50.4 s, and this is **1.52** times that.
The root's plan, transfer and sync took 0.2, 72.4, 3.8 s. For each byte, 1.174 went to or from servers and 0.000 between nodes.
Untimed: 4 s to meet, 24 s to prepare, and 4 s afterwards.
The median node filled its buffers in 13 s. The slowest took: m36 23 s, m40 16 s, m48 16 s.
Events: 4 `reclaim`, 1 `disk_hung`, 1 `disk_back`, 1 `late_entry`, 1 `rebuild`.
lose-server on m23 after 54.6 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.5 | 0.6 | 0.7 | 0.0 |
| transfer: its link has carried all | 32 nodes | 73.0 | 73.0 | 73.0 | 0.0 |
| transfer: its link has carried all | 25 servers | 73.0 | 73.0 | 73.0 | 0.0 |
| seal: its disk has written all | 25 servers | 75.7 | 75.8 | 75.8 | 0.0 |
| read-back: its disk has read all | 25 servers | 76.3 | 76.5 | 76.5 | 0.0 |
| commit: its ranks have returned | 32 nodes | 76.6 | 76.6 | 76.6 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 24 | 0 | 12.3 | 43.7 | 43.7 | 0 | 76.5 to 76.5 |
| `server::ExpectServer` | 1150 | 0 | 32.6 | 307.6 | 356.1 | 0 | 0.4 to 74.5 |
| `server::Probe` | 2421 | 0 | 82.4 | 639.5 | 1093.8 | 138 | 1.4 to 76.3 |
| `server::Read` | 246 | 13 | 9.6 | 323.0 | 609.1 | 0 | 72.8 to 76.1 |
| `server::ReadBack` | 24 | 0 | 110.4 | 208.2 | 208.2 | 0 | 76.2 to 76.5 |
| `server::Replicate` | 49 | 0 | 45.9 | 67.8 | 67.8 | 0 | 0.1 to 76.6 |
| `server::Seal` | 24 | 0 | 82.4 | 188.9 | 188.9 | 0 | 72.7 to 72.9 |
| `server::SealOwn` | 5299 | 0 | 41.6 | 501.1 | 899.9 | 0 | 73.7 to 76.2 |
| `server::TimeWrites` | 24 | 0 | 3.5 | 26.8 | 26.8 | 0 | 72.7 to 72.7 |
| `server::Write` | 283955 | 1033 | 307.6 | 857.0 | 2387.7 | 1336 | 0.4 to 76.2 |
| a task | 510 | 490196 | 3670 | 27770 | 31990 |  | 0.3 to 76.2 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 73 s | 6 | 5 | 9 | 7 | 12 | 0 | 52 | 0 | 0 | 9 | 0 | 122 | 32 | 0 | 1 |
| servers, 0 to 73 s | 7 | 8 | 20 | 29 | 23 | 4 | 0 | 0 | 0 | 9 | 156 | 0 | 154 | 155 | 22 |
| catalogs, 0 to 77 s | 4 | 3 | 3 | 3 | 6 | 1 | 0 | 0 | 0 | 80 | 0 | 0 | 0 | 0 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.9, 9.1, 9.7 | 1.01 | 0.79 | 1.57 | 2.06 | 6195 | 305 | 810 |
| servers | 8.6, 11.9, 14.1 | 0.46 | 0.54 | 1.26 | 1.51 | 161 | 242 | 427 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 33 | 109 | 503 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m51 | 73.0 | 1.01 | 0.78 | 5 | 9 | 1 | waiting for others |
| node m57 | 73.0 | 0.99 | 0.57 | 0 | 6 | 0 | waiting for others |
| node m38 | 73.0 | 1.00 | 0.66 | 0 | 8 | 1 | waiting for others |
| server m19 | 73.0 | 0.84 | 1.30 | 26 | 28 | 4 | waiting for others |
| server m12 | 73.0 | 0.73 | 1.50 | 26 | 30 | 5 | waiting for others |
| server m24 | 73.0 | 0.97 | 1.09 | 24 | 21 | 4 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median server take 315 ms a MB. The slowest are m22 388 (39% stolen), m12 386 (25% stolen), m5 364 (24% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 6 | 6 | 10 | 7 | 16 | 0 | 52 | 0 | 0 | 2 | 0 | 132 | 48 | 0 | 2 |
| nodes, 15 to 30 s | 6 | 5 | 11 | 7 | 14 | 0 | 57 | 0 | 0 | 0 | 0 | 140 | 25 | 0 | 1 |
| nodes, 30 to 45 s | 6 | 4 | 10 | 7 | 12 | 0 | 61 | 0 | 0 | 0 | 0 | 132 | 23 | 0 | 1 |
| nodes, 45 to 60 s | 7 | 5 | 10 | 7 | 11 | 0 | 60 | 0 | 0 | 0 | 0 | 129 | 32 | 0 | 1 |
| nodes, 60 to 75 s | 5 | 4 | 6 | 5 | 9 | 0 | 28 | 0 | 0 | 44 | 0 | 75 | 44 | 0 | 4 |
| nodes, 75 to 77 s | 5 | 4 | 5 | 4 | 9 | 0 | 33 | 0 | 0 | 40 | 0 | 49 | 30 | 0 | 1 |
| servers, 0 to 15 s | 7 | 9 | 21 | 31 | 26 | 1 | 0 | 0 | 0 | 5 | 169 | 0 | 149 | 165 | 19 |
| servers, 15 to 30 s | 8 | 9 | 21 | 32 | 27 | 1 | 0 | 0 | 0 | 2 | 179 | 0 | 175 | 179 | 20 |
| servers, 30 to 45 s | 8 | 9 | 21 | 31 | 25 | 5 | 0 | 0 | 0 | 2 | 168 | 0 | 163 | 167 | 26 |
| servers, 45 to 60 s | 8 | 8 | 20 | 30 | 24 | 6 | 0 | 0 | 0 | 3 | 165 | 0 | 163 | 165 | 29 |
| servers, 60 to 75 s | 5 | 6 | 14 | 20 | 16 | 4 | 0 | 0 | 0 | 35 | 97 | 0 | 110 | 98 | 18 |
| servers, 75 to 77 s | 7 | 9 | 10 | 14 | 13 | 4 | 0 | 0 | 0 | 44 | 60 | 0 | 170 | 68 | 17 |

## small: save of 32 GB, 10.1 s

Records of 32 nodes, 25 servers, 3 catalogs.
The root's plan, transfer and sync took 0.2, 9.4, 0.4 s. For each byte, 1.139 went to or from servers and 0.000 between nodes.
Untimed: 5 s to meet, 5 s to prepare, and 2 s afterwards.
The median node filled its buffers in 4 s. The slowest took: m28 4 s, m29 4 s, m30 4 s.
Events: 2 `reclaim`, 1 `maintenance_owner`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.5 | 0.8 | 0.9 | 0.2 |
| transfer: its link has carried all | 32 nodes | 9.1 | 9.7 | 9.7 | 0.0 |
| transfer: its link has carried all | 25 servers | 9.6 | 9.6 | 9.6 | 0.0 |
| seal: its disk has written all | 25 servers | 9.6 | 9.6 | 9.6 | 0.0 |
| read-back: its disk has read all | 25 servers | 10.1 | 10.1 | 10.1 | 0.0 |
| commit: its ranks have returned | 32 nodes | 10.1 | 10.1 | 10.1 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 25 | 0 | 11.7 | 19.1 | 19.1 | 0 | 10.0 to 10.0 |
| `server::ExpectServer` | 896 | 0 | 43.7 | 229.6 | 392.6 | 0 | 0.4 to 8.5 |
| `server::Probe` | 500 | 0 | 110.4 | 580.1 | 816.2 | 4 | 1.4 to 9.5 |
| `server::ReadBack` | 25 | 0 | 110.4 | 163.1 | 163.1 | 0 | 9.8 to 10.0 |
| `server::Replicate` | 50 | 0 | 34.2 | 55.8 | 55.8 | 0 | 0.1 to 10.1 |
| `server::Seal` | 25 | 0 | 90.8 | 140.9 | 140.9 | 0 | 9.7 to 9.8 |
| `server::TimeWrites` | 25 | 0 | 6.8 | 36.0 | 36.0 | 0 | 9.6 to 9.7 |
| `server::Write` | 38098 | 957 | 265.7 | 816.2 | 1616.1 | 394 | 0.4 to 9.7 |
| a task | 259 | 123552 | 1970 | 4180 | 4310 |  | 0.2 to 9.6 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 5 | 6 | 10 | 6 | 12 | 0 | 53 | 0 | 0 | 8 | 0 | 118 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 9 | 20 | 30 | 23 | 1 | 0 | 0 | 0 | 10 | 152 | 0 | 252 | 303 | 18 |
| catalogs, 0 to 10 s | 4 | 3 | 3 | 3 | 4 | 2 | 0 | 0 | 0 | 80 | 0 | 0 | 0 | 1 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 1.1, 1.1, 1.2 | 0.91 | 1.07 | 1.67 | 2.02 | 712 | 248 | 740 |
| servers | 1.0, 1.5, 1.8 | 0.47 | 0.65 | 1.31 | 1.55 | 29 | 222 | 423 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 34 | 98 | 504 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m55 | 9.7 | 1.00 | 2.00 | 45 | 68 | 0 | waiting for others |
| node m41 | 9.7 | 0.98 | 2.23 | 54 | 81 | 0 | a slower machine |
| node m48 | 9.7 | 1.04 | 1.35 | 19 | 49 | 0 | waiting for others |
| server m10 | 9.6 | 1.04 | 0.96 | 23 | 81 | 17 | busy with late work |
| server m11 | 9.6 | 1.02 | 0.99 | 22 | 81 | 22 | busy with late work |
| server m20 | 9.6 | 1.02 | 0.97 | 23 | 78 | 23 | waiting for others |

Of the last nodes: 2 waiting for others, 1 a slower machine.
Of the last servers: 2 busy with late work, 1 waiting for others.
Requests to the median server take 317 ms a MB. The slowest are m12 412 (25% stolen), m5 384 (23% stolen), m16 384 (24% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 5 | 6 | 9 | 6 | 11 | 0 | 50 | 0 | 0 | 12 | 0 | 113 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 9 | 19 | 28 | 22 | 2 | 0 | 0 | 0 | 12 | 145 | 0 | 282 | 289 | 18 |

## after-cut: restart of 32 GB, 11.0 s

Records of 32 nodes, 25 servers, 3 catalogs.
The root's plan, transfer and sync took 0.8, 9.9, 0.0 s. For each byte, 1.000 went to or from servers and 0.017 between nodes.
Untimed: 4 s to meet, 4 s to prepare, and 3 s afterwards.
The median node filled its buffers in 4 s. The slowest took: m35 4 s, m28 4 s, m30 4 s.
Events: 7 `revocation`, 3 `reclaim`, 1 `maintenance_owner`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 32 nodes | 0.4 | 0.7 | 0.9 | 0.2 |
| transfer: its link has carried all | 32 nodes | 10.4 | 10.8 | 10.9 | 0.0 |
| transfer: its link has carried all | 25 servers | 10.4 | 10.4 | 10.4 | 0.0 |
| its disk has read all | 25 servers | 10.5 | 10.6 | 10.6 | 0.0 |
| it has returned | 32 nodes | 10.9 | 10.9 | 11.0 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 3455 | 161 | 6.2 | 253.1 | 526.2 | 20 | 0.1 to 10.8 |
| `post::Relay` | 3104 | 1 | 12.3 | 155.4 | 307.6 | 2 | 0.1 to 10.6 |
| `server::ExpectServer` | 901 | 0 | 24.3 | 293.0 | 580.1 | 0 | 0.1 to 9.8 |
| `server::Probe` | 1163 | 0 | 71.2 | 501.1 | 639.5 | 23 | 2.0 to 10.9 |
| `server::Read` | 36493 | 879 | 121.7 | 740.3 | 1093.8 | 2811 | 0.1 to 10.7 |
| `server::Replicate` | 75 | 0 | 24.3 | 86.5 | 86.5 | 0 | 0.1 to 11.0 |
| a task | 480 | 66667 | 1130 | 3340 | 4160 |  | 0.1 to 10.8 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 11 s | 5 | 8 | 9 | 13 | 13 | 0 | 40 | 1 | 1 | 11 | 100 | 2 | 0 | 45 | 2 |
| servers, 0 to 10 s | 7 | 10 | 26 | 13 | 22 | 1 | 0 | 0 | 0 | 20 | 0 | 131 | 268 | 0 | 9 |
| catalogs, 0 to 11 s | 4 | 2 | 2 | 3 | 3 | 1 | 0 | 0 | 0 | 85 | 0 | 0 | 0 | 1 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 1.0, 1.1, 1.2 | 1.03 | 1.51 | 1.76 | 2.61 | 53 | 275 | 798 |
| servers | 0.9, 1.4, 1.6 | 0.57 | 0.79 | 2.01 | 1.70 | 337 | 151 | 446 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 8 | 99 | 508 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m54 | 10.9 | 1.01 | 0.84 | 5 | 31 | 0 | waiting for others |
| node m48 | 10.8 | 0.96 | 1.80 | 43 | 88 | 16 | a slower machine |
| node m28 | 10.8 | 1.04 | 0.92 | 8 | 31 | 7 | waiting for others |
| server m21 | 10.4 | 1.13 | 0.99 | 28 | 83 | 9 | more work |
| server m9 | 10.4 | 1.10 | 0.99 | 28 | 82 | 8 | busy with late work |
| server m10 | 10.4 | 0.94 | 1.20 | 28 | 94 | 11 | a slower machine |

Of the last nodes: 2 waiting for others, 1 a slower machine.
Of the last servers: 1 more work, 1 busy with late work, 1 a slower machine.
Requests to the median node take 62 ms a MB. The slowest are m48 193 (43% stolen), m50 156 (36% stolen), m47 140 (38% stolen).
Requests to the median server take 122 ms a MB. The slowest are m23 591 (30% stolen), m10 471 (27% stolen), m21 462 (27% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 11 s | 5 | 8 | 9 | 13 | 13 | 0 | 39 | 1 | 1 | 12 | 98 | 2 | 0 | 44 | 2 |
| servers, 0 to 11 s | 7 | 10 | 25 | 12 | 21 | 1 | 0 | 0 | 0 | 24 | 0 | 124 | 254 | 0 | 8 |
