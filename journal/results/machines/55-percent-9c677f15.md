
## in-job: save of 2187.5 GB, 84.6 s

Records of 280 nodes, 217 servers, 3 catalogs.
The limit by `bare` is 50.5 s, and this is **1.68** times that.
The root's plan, transfer and sync took 0.6, 71.6, 11.4 s. For each byte, 1.131 went to or from servers and 0.000 between nodes.
Untimed: 7 s to meet, 60 s to prepare, and 8 s afterwards.
The median node filled its buffers in 24 s. The slowest took: m449 57 s, m401 44 s, m332 39 s.
Events: 4 `disk_hung`, 4 `disk_back`, 3 `reclaim`, 1 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 280 nodes | 1.3 | 1.6 | 4.1 | 2.5 |
| transfer: its link has carried all | 280 nodes | 56.7 | 59.2 | 72.4 | 13.2 |
| transfer: its link has carried all | 217 servers | 59.7 | 69.2 | 70.7 | 1.4 |
| seal: its disk has written all | 217 servers | 60.5 | 70.8 | 83.1 | 12.3 |
| read-back: its disk has read all | 217 servers | 63.5 | 69.9 | 71.3 | 1.4 |
| commit: its ranks have returned | 280 nodes | 84.5 | 84.6 | 84.6 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 217 | 0 | 67.8 | 100.2 | 134.2 | 0 | 83.6 to 83.8 |
| `server::ExpectServer` | 10066 | 0 | 43.7 | 307.6 | 857.0 | 0 | 1.0 to 77.5 |
| `server::Probe` | 19263 | 0 | 58.6 | 671.5 | 1465.8 | 501 | 2.0 to 83.7 |
| `server::ReadBack` | 6713 | 0 | 39.6 | 134.2 | 1329.6 | 0 | 80.4 to 83.6 |
| `server::Replicate` | 434 | 0 | 134.2 | 501.1 | 2387.7 | 0 | 0.3 to 86.5 |
| `server::Seal` | 218 | 0 | 95.4 | 2902.3 | 7700.6 | 1 | 72.6 to 80.4 |
| `server::TimeWrites` | 217 | 0 | 23.2 | 39.6 | 50.6 | 0 | 72.5 to 72.5 |
| `server::Write` | 2387929 | 1036 | 241.0 | 740.3 | 2165.7 | 11563 | 1.0 to 72.5 |
| a task | 2337 | 936029 | 13270 | 27670 | 34130 |  | 0.9 to 72.5 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 59 s | 7 | 5 | 10 | 6 | 9 | 0 | 57 | 0 | 0 | 5 | 0 | 149 | 46 | 0 | 2 |
| servers, 0 to 69 s | 7 | 8 | 17 | 25 | 25 | 3 | 0 | 0 | 0 | 17 | 165 | 0 | 164 | 164 | 20 |
| catalogs, 0 to 85 s | 12 | 8 | 9 | 9 | 9 | 2 | 0 | 0 | 0 | 51 | 0 | 2 | 0 | 2 | 11 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.4, 8.8, 9.4 | 1.00 | 0.71 | 1.40 | 1.35 | 1298 | 493 | 3133 |
| servers | 6.4, 11.5, 15.9 | 0.43 | 0.50 | 1.01 | 1.53 | 109 | 255 | 1026 |
| catalogs | 0.1, 0.2, 0.2 |  |  |  |  | 1376 | 272 | 2496 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m339 | 72.4 | 1.02 | 2.91 | 60 | 87 | 7 | a slower machine |
| node m316 | 71.3 | 1.03 | 2.92 | 62 | 94 | 8 | a slower machine |
| node m221 | 69.2 | 1.06 | 2.51 | 50 | 90 | 8 | a slower machine |
| server m99 | 70.7 | 1.05 | 1.02 | 26 | 28 | 4 | waiting for others |
| server m84 | 70.6 | 1.05 | 0.99 | 24 | 21 | 4 | waiting for others |
| server m138 | 70.5 | 1.11 | 0.92 | 25 | 15 | 4 | more work |

Of the last nodes: 21 a slower machine, 7 waiting for others.
Of the last servers: 15 waiting for others, 6 more work.
Requests to the median server take 259 ms a MB. The slowest are m65 362 (35% stolen), m137 340 (27% stolen), m187 326 (42% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 7 | 6 | 10 | 6 | 9 | 0 | 55 | 0 | 0 | 7 | 0 | 137 | 56 | 0 | 2 |
| nodes, 15 to 30 s | 7 | 5 | 11 | 6 | 11 | 0 | 59 | 0 | 0 | 0 | 0 | 158 | 39 | 0 | 1 |
| nodes, 30 to 45 s | 8 | 5 | 11 | 6 | 9 | 0 | 63 | 0 | 0 | 0 | 0 | 158 | 37 | 0 | 1 |
| nodes, 45 to 60 s | 7 | 5 | 9 | 6 | 7 | 0 | 48 | 0 | 0 | 19 | 0 | 137 | 49 | 0 | 2 |
| nodes, 60 to 75 s | 0 | 0 | 0 | 1 | 3 | 0 | 0 | 0 | 0 | 95 | 0 | 2 | 1 | 0 | 0 |
| nodes, 75 to 85 s | 0 | 0 | 0 | 1 | 2 | 0 | 0 | 0 | 0 | 96 | 0 | 0 | 0 | 0 | 0 |
| servers, 0 to 15 s | 7 | 10 | 19 | 27 | 27 | 1 | 0 | 0 | 0 | 10 | 177 | 0 | 157 | 174 | 15 |
| servers, 15 to 30 s | 8 | 10 | 20 | 30 | 31 | 1 | 0 | 0 | 0 | 1 | 203 | 0 | 194 | 202 | 20 |
| servers, 30 to 45 s | 8 | 9 | 19 | 29 | 30 | 3 | 0 | 0 | 0 | 1 | 203 | 0 | 196 | 202 | 26 |
| servers, 45 to 60 s | 8 | 8 | 18 | 26 | 25 | 5 | 0 | 0 | 0 | 10 | 176 | 0 | 196 | 178 | 29 |
| servers, 60 to 75 s | 1 | 1 | 1 | 2 | 3 | 2 | 0 | 0 | 0 | 89 | 3 | 0 | 16 | 3 | 3 |
| servers, 75 to 85 s | 1 | 0 | 1 | 2 | 3 | 1 | 0 | 0 | 0 | 93 | 0 | 0 | 0 | 0 | 1 |

## in-job-restart: restart of 2187.5 GB, 94.5 s

Records of 280 nodes, 217 servers, 3 catalogs.
The limit by `bare` is 50.5 s, and this is **1.87** times that.
The root's plan, transfer and sync took 5.5, 88.1, 0.0 s. For each byte, 1.000 went to or from servers and 0.063 between nodes.
Untimed: 2 s to meet, 94 s to prepare, and 57 s afterwards.
The median node filled its buffers in 21 s. The slowest took: m475 91 s, m257 60 s, m308 47 s.
Events: 137 `revocation`, 4 `reclaim`, 3 `late_entry`, 1 `task_error`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 280 nodes | 2.0 | 3.1 | 3.2 | 0.2 |
| transfer: its link has carried all | 280 nodes | 73.5 | 83.1 | 93.3 | 10.2 |
| transfer: its link has carried all | 217 servers | 79.0 | 87.7 | 89.7 | 2.1 |
| its disk has read all | 217 servers | 79.0 | 87.7 | 89.8 | 2.0 |
| it has returned | 280 nodes | 94.5 | 94.5 | 94.5 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 691304 | 216 | 7.9 | 992.1 | 6335.3 | 1533 | 1.1 to 93.8 |
| `post::Relay` | 245509 | 2 | 14.2 | 740.3 | 5472.6 | 22 | 1.1 to 92.9 |
| `server::ExpectServer` | 27242 | 0 | 21.0 | 412.3 | 944.9 | 0 | 1.0 to 88.9 |
| `server::Probe` | 97046 | 0 | 110.4 | 671.5 | 1696.9 | 13129 | 4.3 to 87.8 |
| `server::Read` | 2310077 | 954 | 127.8 | 777.4 | 2062.6 | 177129 | 0.3 to 92.5 |
| `server::Replicate` | 651 | 0 | 155.4 | 241.0 | 307.6 | 0 | 0.3 to 94.5 |
| a task | 4088 | 535103 | 8480 | 21020 | 25720 |  | 1.0 to 93.8 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 83 s | 6 | 5 | 9 | 13 | 10 | 2 | 28 | 5 | 7 | 15 | 106 | 7 | 21 | 176 | 9 |
| servers, 0 to 88 s | 6 | 9 | 23 | 10 | 20 | 1 | 0 | 0 | 0 | 31 | 0 | 122 | 122 | 0 | 7 |
| catalogs, 0 to 95 s | 7 | 6 | 6 | 6 | 13 | 1 | 0 | 0 | 0 | 61 | 0 | 1 | 0 | 1 | 9 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 7.9, 9.3, 11.1 | 1.11 | 0.96 | 1.67 | 1.82 | 382 | 502 | 3353 |
| servers | 5.9, 10.8, 15.4 | 0.51 | 0.75 | 1.92 | 1.64 | 2488 | 303 | 1491 |
| catalogs | 0.1, 0.1, 0.1 |  |  |  |  | 542 | 273 | 2487 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m316 | 93.3 | 1.00 | 2.36 | 55 | 94 | 19 | a slower machine |
| node m486 | 93.2 | 1.18 | 0.94 | 7 | 25 | 1 | more work |
| node m234 | 92.9 | 0.95 | 2.43 | 60 | 94 | 17 | a slower machine |
| server m121 | 89.7 | 1.11 | 0.94 | 20 | 11 | 0 | more work |
| server m160 | 89.7 | 0.83 | 1.18 | 16 | 12 | 0 | waiting for others |
| server m25 | 89.5 | 1.03 | 0.90 | 14 | 9 | 1 | waiting for others |

Of the last nodes: 18 waiting for others, 5 a slower machine, 3 more work, 2 its disk.
Of the last servers: 13 waiting for others, 8 more work.
Requests to the median node take 105 ms a MB. The slowest are m305 1099 (9% stolen), m234 1082 (59% stolen), m323 1064 (19% stolen).
Requests to the median server take 147 ms a MB. The slowest are m86 579 (23% stolen), m191 549 (23% stolen), m190 542 (30% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 6 | 5 | 8 | 11 | 11 | 1 | 23 | 0 | 5 | 29 | 82 | 3 | 14 | 108 | 5 |
| nodes, 15 to 30 s | 7 | 6 | 11 | 16 | 10 | 2 | 41 | 0 | 7 | 0 | 132 | 4 | 21 | 236 | 11 |
| nodes, 30 to 45 s | 7 | 6 | 11 | 16 | 11 | 2 | 38 | 0 | 8 | 0 | 133 | 4 | 26 | 234 | 12 |
| nodes, 45 to 60 s | 7 | 7 | 11 | 16 | 12 | 2 | 34 | 1 | 9 | 0 | 134 | 4 | 32 | 230 | 13 |
| nodes, 60 to 75 s | 6 | 6 | 9 | 14 | 9 | 2 | 16 | 16 | 11 | 12 | 102 | 20 | 23 | 155 | 11 |
| nodes, 75 to 90 s | 1 | 1 | 1 | 2 | 3 | 1 | 0 | 9 | 0 | 81 | 5 | 3 | 0 | 10 | 2 |
| nodes, 90 to 95 s | 0 | 0 | 1 | 2 | 3 | 0 | 0 | 1 | 0 | 92 | 1 | 1 | 0 | 1 | 0 |
| servers, 0 to 15 s | 5 | 8 | 20 | 8 | 18 | 1 | 0 | 0 | 0 | 40 | 0 | 103 | 104 | 0 | 6 |
| servers, 15 to 30 s | 8 | 12 | 31 | 12 | 26 | 2 | 0 | 0 | 0 | 8 | 0 | 166 | 166 | 0 | 9 |
| servers, 30 to 45 s | 8 | 13 | 31 | 12 | 26 | 1 | 0 | 0 | 0 | 8 | 0 | 166 | 166 | 0 | 9 |
| servers, 45 to 60 s | 8 | 13 | 31 | 12 | 27 | 1 | 0 | 0 | 0 | 8 | 0 | 167 | 168 | 0 | 9 |
| servers, 60 to 75 s | 6 | 8 | 21 | 10 | 15 | 1 | 0 | 0 | 0 | 39 | 0 | 106 | 106 | 0 | 6 |
| servers, 75 to 90 s | 0 | 0 | 2 | 3 | 3 | 0 | 0 | 0 | 0 | 92 | 0 | 3 | 3 | 0 | 0 |
| servers, 90 to 95 s | 0 | 0 | 2 | 2 | 3 | 0 | 0 | 0 | 0 | 92 | 0 | 0 | 1 | 0 | 0 |

## bare: bare of 2187.5 GB, 50.5 s

Records of 280 nodes, 217 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 10 s to meet, 10 s to prepare, and 1 s afterwards.
Events: 1 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 280 nodes | 41.8 | 43.6 | 50.4 | 6.8 |
| transfer: its link has carried all | 217 servers | 43.7 | 47.2 | 49.3 | 2.1 |
| seal: its disk has written all | 217 servers | 43.8 | 47.3 | 49.4 | 2.0 |
| it has returned | 280 nodes | 43.8 | 46.4 | 50.5 | 4.1 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 44 s | 0 | 6 | 15 | 9 | 14 | 0 | 0 | 0 | 0 | 56 | 0 | 201 | 0 | 0 | 0 |
| servers, 0 to 47 s | 0 | 8 | 20 | 31 | 29 | 5 | 0 | 0 | 0 | 7 | 240 | 0 | 0 | 240 | 27 |
| catalogs, 0 to 50 s | 8 | 7 | 7 | 6 | 20 | 2 | 0 | 0 | 0 | 51 | 0 | 1 | 0 | 1 | 12 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.8, 8.8, 8.8 | 0.01 | 0.61 | 1.43 | 1.42 | 5290 | 2481 | 76 |
| servers | 6.7, 11.2, 17.7 | 0.02 | 0.34 | 0.83 | 1.22 | 50 | 338 | 971 |
| catalogs | 0.0, 0.1, 0.1 |  |  |  |  | 371 | 269 | 2166 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m221 | 50.4 | 1.00 | 2.29 | 52 | 83 | 0 | a slower machine |
| node m234 | 49.2 | 1.00 | 2.24 | 52 | 84 | 0 | a slower machine |
| node m274 | 46.9 | 1.00 | 1.97 | 53 | 89 | 0 | a slower machine |
| server m13 | 49.3 | 0.77 | 1.30 | 26 | 29 | 17 | waiting for others |
| server m20 | 49.3 | 0.89 | 1.15 | 26 | 18 | 9 | waiting for others |
| server m4 | 49.2 | 0.89 | 1.14 | 26 | 11 | 16 | waiting for others |

Of the last nodes: 21 waiting for others, 7 a slower machine.
Of the last servers: 20 waiting for others, 1 more work.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 0 | 7 | 15 | 9 | 13 | 0 | 0 | 0 | 0 | 56 | 0 | 212 | 0 | 0 | 0 |
| nodes, 15 to 30 s | 0 | 7 | 15 | 9 | 13 | 0 | 0 | 0 | 0 | 56 | 0 | 209 | 0 | 0 | 0 |
| nodes, 30 to 45 s | 0 | 5 | 12 | 7 | 15 | 0 | 0 | 0 | 0 | 60 | 0 | 165 | 0 | 0 | 0 |
| nodes, 45 to 50 s | 0 | 0 | 0 | 1 | 1 | 0 | 0 | 0 | 0 | 98 | 0 | 2 | 0 | 0 | 0 |
| servers, 0 to 15 s | 0 | 9 | 22 | 34 | 32 | 1 | 0 | 0 | 0 | 2 | 273 | 0 | 0 | 271 | 21 |
| servers, 15 to 30 s | 1 | 9 | 22 | 34 | 32 | 1 | 0 | 0 | 0 | 1 | 269 | 0 | 0 | 269 | 24 |
| servers, 30 to 45 s | 0 | 7 | 19 | 29 | 27 | 8 | 0 | 0 | 0 | 10 | 213 | 0 | 0 | 215 | 35 |
| servers, 45 to 50 s | 0 | 1 | 1 | 3 | 4 | 16 | 0 | 0 | 0 | 76 | 3 | 0 | 0 | 3 | 18 |

## faults: save of 2187.5 GB, 156.2 s

Records of 140 nodes, 140 aggregators, 217 servers, 3 catalogs.
The limit by `bare` is 50.5 s, and this is **3.09** times that.
The root's plan, transfer and sync took 1.2, 117.8, 36.5 s. For each byte, 1.136 went to or from servers and 0.524 between nodes.
Untimed: 5 s to meet, 48 s to prepare, and 9 s afterwards.
The median node filled its buffers in 20 s. The slowest took: m410 37 s, m441 30 s, m343 30 s.
Events: 156 `revocation`, 2 `reclaim`, 1 `disk_hung`, 1 `disk_back`, 1 `late_entry`, 1 `rebuild`.
lose-server on m123 after 39.8 s.
kill-aggregator on m229 after 14.8 s.
pause-aggregator on m443 after 23.1 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 140 aggregators | 1.6 | 1.7 | 2.1 | 0.3 |
| transfer: its link has carried all | 140 nodes | 69.3 | 72.5 | 118.9 | 46.3 |
| transfer: its link has carried all | 140 aggregators | 71.0 | 96.2 | 118.9 | 22.7 |
| transfer: its link has carried all | 217 servers | 87.1 | 106.1 | 115.0 | 8.9 |
| seal: its disk has written all | 217 servers | 134.8 | 139.6 | 154.9 | 15.2 |
| read-back: its disk has read all | 217 servers | 135.2 | 140.0 | 155.1 | 15.1 |
| commit: its ranks have returned | 140 nodes | 156.2 | 156.2 | 156.2 | 0.0 |
| commit: its ranks have returned | 140 aggregators | 156.2 | 156.2 | 156.2 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 215 | 0 | 31.1 | 50.6 | 127.8 | 0 | 155.5 to 155.7 |
| `server::Delete` | 660 | 0 | 8.7 | 115.9 | 3359.7 | 0 | 15.0 to 156.1 |
| `server::ExpectServer` | 4909 | 0 | 16.5 | 127.8 | 432.9 | 0 | 1.5 to 143.5 |
| `server::Fence` | 6266 | 0 | 19.1 | 86.5 | 392.6 | 0 | 14.8 to 154.0 |
| `server::Inventory` | 6266 | 0 | 25.5 | 86.5 | 188.9 | 0 | 15.0 to 156.1 |
| `server::Probe` | 15560 | 0 | 21.0 | 188.9 | 816.2 | 8 | 2.5 to 156.1 |
| `server::Read` | 1027 | 43 | 6.2 | 41.6 | 121.7 | 1 | 134.9 to 143.5 |
| `server::ReadBack` | 215 | 0 | 55.8 | 163.1 | 253.1 | 0 | 155.3 to 155.5 |
| `server::Replicate` | 433 | 0 | 339.2 | 740.3 | 857.0 | 0 | 0.5 to 156.3 |
| `server::Seal` | 216 | 0 | 105.2 | 992.1 | 22526.1 | 0 | 119.3 to 142.2 |
| `server::SealOwn` | 7767 | 0 | 8.3 | 71.2 | 218.6 | 3 | 135.0 to 155.2 |
| `server::TimeWrites` | 216 | 0 | 11.7 | 19.1 | 24.3 | 0 | 119.2 to 119.3 |
| `server::Write` | 2417369 | 1031 | 90.8 | 356.1 | 1616.1 | 4430 | 1.5 to 155.2 |
| `share::Pull` | 83094 | 13865 | 356.1 | 3889.3 | 10835.5 | 578 | 1.5 to 155.1 |
| a task | 3835 | 570404 | 4300 | 22240 | 64990 |  | 1.4 to 155.1 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 73 s | 4 | 3 | 8 | 4 | 10 | 0 | 0 | 0 | 0 | 70 | 0 | 109 | 24 | 0 | 1 |
| aggregators, 0 to 96 s | 8 | 7 | 16 | 12 | 15 | 0 | 2 | 5 | 13 | 23 | 83 | 185 | 32 | 0 | 2 |
| servers, 0 to 106 s | 5 | 6 | 12 | 18 | 16 | 2 | 0 | 0 | 0 | 41 | 108 | 0 | 107 | 107 | 15 |
| catalogs, 0 to 156 s | 13 | 9 | 9 | 8 | 19 | 2 | 0 | 0 | 0 | 41 | 0 | 2 | 0 | 2 | 15 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 7.4, 8.1, 9.5 | 0.86 | 0.69 | 1.56 | 2.43 | 2488 | 459 | 3065 |
| aggregators | 12.0, 26.7, 37.0 | 0.62 | 0.57 | 1.19 | 1.26 | 1878 | 443 | 1399 |
| servers | 5.3, 11.8, 17.0 | 0.52 | 0.55 | 1.18 | 1.57 | 57 | 310 | 962 |
| catalogs | 0.2, 0.2, 0.7 |  |  |  |  | 1037 | 322 | 2568 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m470 | 118.9 | 1.13 | 3.46 | 52 | 80 | 0 | waiting for others |
| node m370 | 106.1 | 1.10 | 3.30 | 43 | 80 | 0 | waiting for others |
| node m328 | 100.8 | 0.96 | 3.12 | 45 | 80 | 0 | waiting for others |
| aggregator m333 | 118.9 | 0.91 | 1.32 | 14 | 26 | 0 | waiting for others |
| aggregator m233 | 117.0 | 1.01 | 1.34 | 20 | 44 | 0 | waiting for others |
| aggregator m489 | 116.5 | 1.01 | 1.03 | 13 | 12 | 0 | waiting for others |
| server m56 | 115.0 | 0.49 | 2.42 | 37 | 16 | 2 | waiting for others |
| server m196 | 114.3 | 1.00 | 0.94 | 12 | 4 | 3 | waiting for others |
| server m211 | 113.2 | 1.17 | 1.00 | 17 | 9 | 1 | more work |

Of the last nodes: 11 waiting for others, 3 a slower machine.
Of the last aggregators: 12 waiting for others, 2 more work.
Of the last servers: 13 waiting for others, 8 more work.
Requests to the median node take 23 ms a MB. The slowest are m370 212 (32% stolen), m398 205 (15% stolen), m470 190 (40% stolen).
Requests to the median aggregator take 77 ms a MB. The slowest are m491 767 (12% stolen), m481 547 (11% stolen), m421 493 (11% stolen).
Requests to the median server take 104 ms a MB. The slowest are m123 164 (8% stolen), m120 160 (35% stolen), m56 159 (31% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 3 | 3 | 6 | 3 | 7 | 0 | 0 | 0 | 0 | 77 | 0 | 83 | 33 | 0 | 1 |
| nodes, 15 to 30 s | 4 | 3 | 9 | 4 | 11 | 0 | 0 | 0 | 0 | 68 | 0 | 110 | 22 | 0 | 1 |
| nodes, 30 to 45 s | 4 | 3 | 8 | 4 | 14 | 0 | 0 | 0 | 0 | 66 | 0 | 105 | 15 | 0 | 1 |
| nodes, 45 to 60 s | 5 | 4 | 10 | 5 | 10 | 0 | 0 | 0 | 0 | 66 | 0 | 139 | 24 | 0 | 1 |
| nodes, 60 to 75 s | 4 | 3 | 7 | 4 | 7 | 0 | 0 | 0 | 0 | 76 | 0 | 91 | 22 | 0 | 1 |
| nodes, 75 to 90 s | 1 | 0 | 1 | 1 | 4 | 0 | 0 | 0 | 0 | 93 | 0 | 4 | 0 | 0 | 0 |
| nodes, 90 to 105 s | 0 | 0 | 0 | 1 | 4 | 0 | 0 | 0 | 0 | 94 | 0 | 2 | 0 | 0 | 0 |
| nodes, 105 to 120 s | 0 | 0 | 0 | 1 | 2 | 0 | 0 | 0 | 0 | 96 | 0 | 1 | 0 | 0 | 0 |
| nodes, 120 to 135 s | 0 | 0 | 0 | 1 | 2 | 0 | 0 | 0 | 0 | 96 | 0 | 0 | 0 | 0 | 0 |
| nodes, 135 to 150 s | 1 | 1 | 1 | 2 | 4 | 0 | 0 | 0 | 0 | 91 | 0 | 11 | 2 | 0 | 0 |
| nodes, 150 to 156 s | 0 | 0 | 0 | 1 | 2 | 0 | 0 | 0 | 0 | 96 | 0 | 1 | 0 | 0 | 0 |
| aggregators, 0 to 15 s | 11 | 11 | 20 | 13 | 17 | 0 | 6 | 0 | 12 | 9 | 82 | 258 | 78 | 0 | 6 |
| aggregators, 15 to 30 s | 12 | 11 | 22 | 16 | 20 | 0 | 1 | 1 | 17 | 1 | 111 | 276 | 40 | 0 | 2 |
| aggregators, 30 to 45 s | 12 | 10 | 22 | 15 | 22 | 0 | 1 | 1 | 17 | 1 | 105 | 263 | 39 | 0 | 2 |
| aggregators, 45 to 60 s | 11 | 9 | 22 | 18 | 20 | 0 | 1 | 1 | 17 | 1 | 136 | 245 | 35 | 0 | 1 |
| aggregators, 60 to 75 s | 6 | 5 | 14 | 13 | 12 | 0 | 1 | 12 | 17 | 21 | 93 | 141 | 13 | 0 | 1 |
| aggregators, 75 to 90 s | 1 | 1 | 1 | 2 | 4 | 0 | 0 | 13 | 1 | 78 | 4 | 5 | 0 | 0 | 0 |
| aggregators, 90 to 105 s | 0 | 0 | 1 | 2 | 3 | 0 | 0 | 6 | 0 | 87 | 2 | 2 | 0 | 0 | 0 |
| aggregators, 105 to 120 s | 0 | 0 | 0 | 1 | 2 | 0 | 0 | 1 | 0 | 94 | 1 | 1 | 0 | 0 | 0 |
| aggregators, 120 to 135 s | 0 | 0 | 0 | 1 | 2 | 0 | 0 | 0 | 0 | 95 | 0 | 0 | 1 | 0 | 0 |
| aggregators, 135 to 150 s | 2 | 2 | 3 | 4 | 8 | 0 | 0 | 12 | 4 | 66 | 17 | 15 | 8 | 0 | 0 |
| aggregators, 150 to 156 s | 0 | 0 | 1 | 2 | 3 | 0 | 0 | 2 | 0 | 92 | 1 | 0 | 0 | 0 | 0 |
| servers, 0 to 15 s | 7 | 8 | 17 | 25 | 23 | 2 | 0 | 0 | 0 | 18 | 166 | 0 | 156 | 166 | 20 |
| servers, 15 to 30 s | 8 | 9 | 19 | 28 | 25 | 2 | 0 | 0 | 0 | 8 | 176 | 0 | 174 | 176 | 20 |
| servers, 30 to 45 s | 8 | 9 | 19 | 27 | 25 | 3 | 0 | 0 | 0 | 9 | 169 | 0 | 166 | 168 | 22 |
| servers, 45 to 60 s | 8 | 8 | 18 | 26 | 21 | 4 | 0 | 0 | 0 | 14 | 158 | 0 | 155 | 158 | 23 |
| servers, 60 to 75 s | 5 | 5 | 11 | 16 | 11 | 5 | 0 | 0 | 0 | 46 | 88 | 0 | 100 | 88 | 16 |
| servers, 75 to 90 s | 1 | 0 | 1 | 3 | 4 | 1 | 0 | 0 | 0 | 90 | 3 | 0 | 6 | 3 | 1 |
| servers, 90 to 105 s | 1 | 0 | 1 | 2 | 3 | 0 | 0 | 0 | 0 | 93 | 1 | 0 | 1 | 1 | 1 |
| servers, 105 to 120 s | 1 | 1 | 1 | 2 | 2 | 0 | 0 | 0 | 0 | 94 | 0 | 0 | 1 | 1 | 1 |
| servers, 120 to 135 s | 1 | 0 | 1 | 2 | 2 | 1 | 0 | 0 | 0 | 95 | 0 | 0 | 0 | 0 | 1 |
| servers, 135 to 150 s | 1 | 1 | 2 | 3 | 4 | 1 | 0 | 0 | 0 | 89 | 5 | 0 | 6 | 6 | 1 |
| servers, 150 to 156 s | 1 | 1 | 1 | 2 | 3 | 0 | 0 | 0 | 0 | 93 | 0 | 0 | 1 | 0 | 1 |

## faults-restart: restart of 2187.5 GB, 189.8 s

Records of 140 nodes, 140 aggregators, 217 servers, 3 catalogs.
The limit by `bare` is 50.5 s, and this is **3.76** times that.
The root's plan, transfer and sync took 8.8, 180.1, 0.0 s. For each byte, 1.000 went to or from servers and 0.515 between nodes.
Untimed: 3 s to meet, 71 s to prepare, and 41 s afterwards.
The median node filled its buffers in 24 s. The slowest took: m276 68 s, m292 68 s, m374 55 s.
Events: 215 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 138 aggregators | 1.7 | 3.1 | 3.2 | 0.1 |
| transfer: its link has carried all | 140 nodes | 158.9 | 165.7 | 188.8 | 23.1 |
| transfer: its link has carried all | 140 aggregators | 162.3 | 170.6 | 188.4 | 17.8 |
| transfer: its link has carried all | 215 servers | 165.1 | 178.8 | 185.0 | 6.2 |
| seal: its disk has written all | 8 servers | 164.5 | 185.5 | 185.5 | 0.0 |
| its disk has read all | 215 servers | 165.1 | 179.7 | 185.0 | 5.4 |
| it has returned | 140 nodes | 189.8 | 189.8 | 189.8 | 0.0 |
| it has returned | 140 aggregators | 189.8 | 189.8 | 189.8 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 2844264 | 787 | 74.7 | 816.2 | 27380.7 | 3034 | 1.5 to 189.2 |
| `server::ExpectServer` | 22999 | 0 | 11.7 | 163.1 | 857.0 | 0 | 1.5 to 170.7 |
| `server::Probe` | 18087 | 0 | 26.8 | 526.2 | 2764.1 | 238 | 4.3 to 188.5 |
| `server::Read` | 2202196 | 1020 | 74.7 | 412.3 | 3359.7 | 19580 | 0.5 to 188.2 |
| `server::Replicate` | 648 | 0 | 198.3 | 293.0 | 293.0 | 0 | 0.4 to 189.8 |
| a task | 4014 | 544968 | 7120 | 33760 | 69620 |  | 1.4 to 189.1 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 166 s | 4 | 4 | 5 | 8 | 9 | 1 | 0 | 0 | 0 | 69 | 49 | 0 | 9 | 91 | 5 |
| aggregators, 0 to 171 s | 7 | 7 | 11 | 15 | 15 | 0 | 1 | 15 | 8 | 20 | 96 | 50 | 17 | 76 | 5 |
| servers, 0 to 179 s | 3 | 4 | 11 | 8 | 10 | 2 | 0 | 0 | 0 | 62 | 0 | 59 | 58 | 0 | 4 |
| catalogs, 0 to 190 s | 8 | 7 | 7 | 7 | 18 | 2 | 0 | 0 | 0 | 52 | 0 | 1 | 0 | 1 | 11 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 7.2, 7.9, 12.2 | 1.78 | 1.70 | 1.95 | 4.05 | 75 | 423 | 2917 |
| aggregators | 7.8, 25.2, 39.8 | 0.99 | 0.96 | 1.60 | 2.13 | 4561 | 526 | 2465 |
| servers | 0.0, 10.9, 15.9 | 0.60 | 0.65 | 1.99 | 1.76 | 4085 | 342 | 1409 |
| catalogs | 0.1, 0.1, 0.5 |  |  |  |  | 272 | 310 | 2601 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m316 | 188.8 | 1.41 | 1.53 | 31 | 96 | 31 | a slower machine |
| node m482 | 173.3 | 1.10 | 0.83 | 5 | 53 | 4 | more work |
| node m332 | 172.2 | 1.04 | 1.58 | 21 | 45 | 13 | waiting for others |
| aggregator m315 | 188.4 | 0.62 | 2.31 | 32 | 48 | 0 | waiting for others |
| aggregator m269 | 188.3 | 0.96 | 1.08 | 14 | 13 | 0 | waiting for others |
| aggregator m223 | 186.8 | 1.21 | 1.01 | 17 | 50 | 0 | more work |
| server m139 | 185.0 | 0.74 | 1.08 | 4 | 11 | 1 | waiting for others |
| server m111 | 185.0 | 0.79 | 0.77 | 2 | 6 | 0 | waiting for others |
| server m60 | 184.6 | 0.81 | 0.94 | 3 | 8 | 0 | waiting for others |

Of the last nodes: 5 a slower machine, 5 more work, 4 waiting for others.
Of the last aggregators: 7 more work, 5 waiting for others, 2 a slower machine.
Of the last servers: 18 waiting for others, 3 more work.
Requests to the median node take 185 ms a MB. The slowest are m410 1756 (7% stolen), m316 560 (31% stolen), m280 533 (21% stolen).
Requests to the median aggregator take 69 ms a MB. The slowest are m347 226 (47% stolen), m229 176 (9% stolen), m379 156 (50% stolen).
Requests to the median server take 93 ms a MB. The slowest are m216 133 (14% stolen), m22 130 (30% stolen), m120 130 (37% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 2 | 2 | 2 | 3 | 10 | 0 | 0 | 0 | 0 | 81 | 3 | 0 | 7 | 24 | 1 |
| nodes, 15 to 30 s | 2 | 2 | 2 | 4 | 7 | 1 | 0 | 0 | 0 | 81 | 15 | 0 | 11 | 88 | 4 |
| nodes, 30 to 45 s | 9 | 8 | 9 | 14 | 11 | 1 | 0 | 0 | 0 | 49 | 111 | 0 | 12 | 163 | 8 |
| nodes, 45 to 60 s | 9 | 8 | 9 | 14 | 16 | 1 | 0 | 0 | 0 | 43 | 108 | 0 | 11 | 157 | 8 |
| nodes, 60 to 75 s | 6 | 6 | 6 | 10 | 12 | 1 | 0 | 0 | 0 | 59 | 78 | 0 | 10 | 127 | 8 |
| nodes, 75 to 90 s | 2 | 2 | 2 | 4 | 5 | 1 | 0 | 0 | 0 | 83 | 24 | 0 | 2 | 37 | 3 |
| nodes, 90 to 105 s | 1 | 1 | 1 | 3 | 5 | 0 | 0 | 0 | 0 | 89 | 6 | 0 | 0 | 18 | 1 |
| nodes, 105 to 120 s | 1 | 1 | 2 | 3 | 6 | 0 | 0 | 0 | 0 | 86 | 3 | 0 | 4 | 27 | 1 |
| nodes, 120 to 135 s | 3 | 3 | 3 | 6 | 5 | 1 | 0 | 0 | 0 | 78 | 26 | 0 | 21 | 113 | 6 |
| nodes, 135 to 150 s | 9 | 8 | 9 | 16 | 11 | 1 | 0 | 0 | 0 | 46 | 108 | 0 | 19 | 162 | 9 |
| nodes, 150 to 165 s | 5 | 5 | 6 | 9 | 13 | 0 | 0 | 0 | 0 | 62 | 61 | 0 | 7 | 83 | 6 |
| nodes, 165 to 180 s | 1 | 1 | 1 | 3 | 6 | 0 | 0 | 0 | 0 | 89 | 4 | 0 | 0 | 11 | 1 |
| nodes, 180 to 190 s | 0 | 0 | 1 | 2 | 4 | 0 | 0 | 0 | 0 | 92 | 1 | 0 | 0 | 3 | 0 |
| aggregators, 0 to 15 s | 11 | 11 | 9 | 13 | 17 | 0 | 2 | 0 | 3 | 32 | 113 | 4 | 22 | 114 | 6 |
| aggregators, 15 to 30 s | 17 | 17 | 14 | 22 | 17 | 1 | 1 | 2 | 7 | 1 | 198 | 17 | 55 | 261 | 15 |
| aggregators, 30 to 45 s | 9 | 9 | 19 | 20 | 16 | 1 | 0 | 12 | 14 | 0 | 150 | 115 | 10 | 81 | 6 |
| aggregators, 45 to 60 s | 6 | 6 | 17 | 18 | 19 | 0 | 0 | 18 | 15 | 1 | 117 | 112 | 1 | 44 | 2 |
| aggregators, 60 to 75 s | 4 | 4 | 13 | 15 | 17 | 0 | 1 | 33 | 12 | 1 | 82 | 81 | 0 | 34 | 2 |
| aggregators, 75 to 90 s | 2 | 1 | 5 | 7 | 11 | 0 | 0 | 37 | 4 | 32 | 24 | 24 | 0 | 8 | 0 |
| aggregators, 90 to 105 s | 1 | 1 | 3 | 5 | 11 | 0 | 0 | 19 | 1 | 60 | 6 | 6 | 0 | 3 | 0 |
| aggregators, 105 to 120 s | 5 | 4 | 5 | 9 | 12 | 0 | 2 | 4 | 2 | 55 | 42 | 3 | 17 | 56 | 4 |
| aggregators, 120 to 135 s | 16 | 16 | 14 | 24 | 15 | 1 | 2 | 2 | 9 | 1 | 172 | 28 | 76 | 187 | 15 |
| aggregators, 135 to 150 s | 7 | 7 | 18 | 22 | 16 | 0 | 0 | 14 | 15 | 1 | 126 | 113 | 7 | 51 | 4 |
| aggregators, 150 to 165 s | 4 | 3 | 11 | 14 | 15 | 0 | 1 | 29 | 11 | 12 | 65 | 64 | 1 | 19 | 1 |
| aggregators, 165 to 180 s | 1 | 1 | 2 | 5 | 7 | 0 | 0 | 6 | 1 | 77 | 4 | 4 | 0 | 5 | 0 |
| aggregators, 180 to 190 s | 0 | 0 | 2 | 4 | 5 | 0 | 0 | 2 | 0 | 86 | 1 | 1 | 0 | 5 | 0 |
| servers, 0 to 15 s | 4 | 5 | 13 | 7 | 10 | 2 | 0 | 0 | 0 | 59 | 0 | 73 | 73 | 0 | 5 |
| servers, 15 to 30 s | 7 | 8 | 22 | 12 | 13 | 3 | 0 | 0 | 0 | 35 | 0 | 126 | 126 | 0 | 7 |
| servers, 30 to 45 s | 5 | 6 | 18 | 10 | 11 | 3 | 0 | 0 | 0 | 47 | 0 | 94 | 94 | 0 | 6 |
| servers, 45 to 60 s | 4 | 5 | 15 | 9 | 13 | 2 | 0 | 0 | 0 | 51 | 0 | 74 | 74 | 0 | 5 |
| servers, 60 to 75 s | 3 | 3 | 11 | 8 | 10 | 2 | 0 | 0 | 0 | 63 | 0 | 52 | 52 | 0 | 3 |
| servers, 75 to 90 s | 1 | 1 | 4 | 4 | 5 | 1 | 0 | 0 | 0 | 84 | 0 | 15 | 15 | 0 | 1 |
| servers, 90 to 105 s | 1 | 0 | 2 | 3 | 7 | 0 | 0 | 0 | 0 | 87 | 0 | 4 | 4 | 0 | 0 |
| servers, 105 to 120 s | 2 | 2 | 6 | 5 | 9 | 1 | 0 | 0 | 0 | 76 | 0 | 28 | 28 | 0 | 2 |
| servers, 120 to 135 s | 6 | 7 | 20 | 11 | 13 | 3 | 0 | 0 | 0 | 40 | 0 | 110 | 109 | 0 | 7 |
| servers, 135 to 150 s | 5 | 5 | 16 | 10 | 12 | 3 | 0 | 0 | 0 | 50 | 0 | 79 | 79 | 0 | 5 |
| servers, 150 to 165 s | 3 | 3 | 9 | 7 | 13 | 1 | 0 | 0 | 0 | 65 | 0 | 40 | 40 | 0 | 3 |
| servers, 165 to 180 s | 0 | 0 | 2 | 3 | 5 | 0 | 0 | 0 | 0 | 89 | 0 | 2 | 2 | 0 | 0 |
| servers, 180 to 190 s | 0 | 0 | 1 | 2 | 3 | 0 | 0 | 0 | 0 | 92 | 0 | 0 | 1 | 0 | 0 |

## lost-server: save of 2187.5 GB, 75.6 s

Records of 280 nodes, 217 servers, 3 catalogs.
The limit by `bare` is 50.5 s, and this is **1.50** times that.
The root's plan, transfer and sync took 0.8, 69.8, 4.3 s. For each byte, 1.133 went to or from servers and 0.000 between nodes.
Untimed: 9 s to meet, 69 s to prepare, and 6 s afterwards.
The median node filled its buffers in 24 s. The slowest took: m304 63 s, m278 58 s, m305 51 s.
Events: 5 `reclaim`, 1 `late_entry`, 1 `rebuild`, 1 `disk_hung`, 1 `disk_back`.
lose-server on m63 after 47.5 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 280 nodes | 1.6 | 1.8 | 2.2 | 0.4 |
| transfer: its link has carried all | 280 nodes | 56.5 | 59.6 | 70.6 | 11.0 |
| transfer: its link has carried all | 217 servers | 61.6 | 66.5 | 68.3 | 1.8 |
| seal: its disk has written all | 217 servers | 73.1 | 73.6 | 74.0 | 0.5 |
| read-back: its disk has read all | 217 servers | 73.4 | 74.0 | 74.5 | 0.5 |
| commit: its ranks have returned | 280 nodes | 75.6 | 75.6 | 75.6 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 216 | 0 | 26.8 | 45.9 | 48.2 | 0 | 75.1 to 75.1 |
| `server::ExpectServer` | 9302 | 0 | 34.2 | 323.0 | 899.9 | 0 | 1.3 to 69.1 |
| `server::Probe` | 13935 | 0 | 64.6 | 705.1 | 1616.1 | 371 | 2.3 to 73.0 |
| `server::Read` | 436 | 48 | 6.8 | 78.5 | 140.9 | 0 | 72.7 to 74.7 |
| `server::ReadBack` | 216 | 0 | 50.6 | 100.2 | 140.9 | 0 | 74.9 to 75.1 |
| `server::Replicate` | 433 | 0 | 208.2 | 339.2 | 392.6 | 0 | 0.3 to 75.6 |
| `server::Seal` | 216 | 0 | 86.5 | 1329.6 | 1696.9 | 0 | 71.0 to 72.7 |
| `server::SealOwn` | 5224 | 0 | 10.1 | 105.2 | 777.4 | 0 | 72.9 to 74.9 |
| `server::TimeWrites` | 216 | 0 | 14.2 | 19.1 | 22.1 | 0 | 70.9 to 70.9 |
| `server::Write` | 2392540 | 1036 | 241.0 | 705.1 | 2507.1 | 8198 | 1.3 to 74.9 |
| a task | 2533 | 863600 | 13140 | 25770 | 32550 |  | 1.1 to 74.8 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 60 s | 7 | 5 | 10 | 6 | 12 | 0 | 52 | 0 | 0 | 7 | 0 | 148 | 38 | 0 | 1 |
| servers, 0 to 66 s | 7 | 8 | 17 | 26 | 25 | 3 | 0 | 0 | 0 | 13 | 172 | 0 | 171 | 171 | 22 |
| catalogs, 0 to 76 s | 12 | 8 | 9 | 9 | 12 | 2 | 0 | 0 | 0 | 47 | 0 | 2 | 0 | 2 | 14 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 8.3, 8.8, 9.5 | 1.01 | 0.74 | 1.42 | 1.69 | 1288 | 504 | 3135 |
| servers | 6.7, 11.6, 15.3 | 0.44 | 0.48 | 1.01 | 1.49 | 101 | 336 | 1030 |
| catalogs | 0.0, 0.1, 0.3 |  |  |  |  | 611 | 321 | 2686 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m347 | 70.6 | 0.98 | 2.74 | 54 | 96 | 3 | a slower machine |
| node m361 | 64.6 | 1.07 | 1.95 | 42 | 93 | 6 | a slower machine |
| node m333 | 64.5 | 1.04 | 2.13 | 43 | 91 | 9 | a slower machine |
| server m127 | 68.3 | 0.70 | 1.52 | 26 | 22 | 2 | waiting for others |
| server m33 | 68.1 | 0.66 | 1.60 | 41 | 29 | 3 | waiting for others |
| server m120 | 67.9 | 0.83 | 1.30 | 33 | 25 | 3 | waiting for others |

Of the last nodes: 28 a slower machine.
Of the last servers: 18 waiting for others, 3 more work.
Requests to the median server take 260 ms a MB. The slowest are m102 371 (25% stolen), m137 351 (30% stolen), m187 340 (49% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 7 | 6 | 10 | 6 | 13 | 0 | 50 | 0 | 0 | 8 | 0 | 141 | 45 | 0 | 2 |
| nodes, 15 to 30 s | 8 | 5 | 11 | 6 | 11 | 0 | 59 | 0 | 0 | 0 | 0 | 162 | 29 | 0 | 1 |
| nodes, 30 to 45 s | 8 | 5 | 11 | 6 | 12 | 0 | 58 | 0 | 0 | 0 | 0 | 152 | 31 | 0 | 1 |
| nodes, 45 to 60 s | 7 | 5 | 9 | 6 | 11 | 0 | 41 | 0 | 0 | 21 | 0 | 133 | 46 | 0 | 2 |
| nodes, 60 to 75 s | 1 | 1 | 1 | 1 | 2 | 0 | 0 | 0 | 0 | 94 | 0 | 5 | 3 | 0 | 0 |
| nodes, 75 to 76 s | 1 | 1 | 1 | 2 | 3 | 0 | 0 | 0 | 0 | 94 | 0 | 0 | 4 | 0 | 0 |
| servers, 0 to 15 s | 8 | 8 | 18 | 27 | 28 | 1 | 0 | 0 | 0 | 10 | 182 | 0 | 160 | 179 | 21 |
| servers, 15 to 30 s | 9 | 9 | 20 | 30 | 30 | 2 | 0 | 0 | 0 | 1 | 209 | 0 | 199 | 207 | 23 |
| servers, 30 to 45 s | 8 | 9 | 19 | 30 | 29 | 3 | 0 | 0 | 0 | 1 | 196 | 0 | 191 | 195 | 26 |
| servers, 45 to 60 s | 8 | 8 | 18 | 27 | 25 | 4 | 0 | 0 | 0 | 10 | 171 | 0 | 191 | 173 | 27 |
| servers, 60 to 75 s | 1 | 1 | 2 | 3 | 3 | 2 | 0 | 0 | 0 | 87 | 7 | 0 | 19 | 7 | 3 |
| servers, 75 to 76 s | 2 | 1 | 1 | 2 | 3 | 0 | 0 | 0 | 0 | 90 | 0 | 0 | 1 | 0 | 1 |
