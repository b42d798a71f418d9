
## in-job: save of 328.125 GB, 129.3 s

Records of 21 nodes, 20 servers, 3 catalogs.
The root's plan, transfer and sync took 0.3, 128.3, 0.2 s. For each byte, 1.139 went to or from servers and 0.000 between nodes.
Untimed: 5 s to meet, 182 s to prepare, and 6 s afterwards.
The median node filled its buffers in 29 s. The slowest took: m31 174 s, m24 167 s, m39 121 s.
Events: 3 `reclaim`, 1 `late_entry`, 1 `disk_hung`, 1 `disk_back`, 1 `maintenance_owner`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 21 nodes | 0.9 | 1.0 | 1.1 | 0.1 |
| transfer: its link has carried all | 21 nodes | 121.0 | 124.0 | 128.9 | 4.9 |
| transfer: its link has carried all | 20 servers | 126.8 | 127.0 | 127.4 | 0.3 |
| seal: its disk has written all | 20 servers | 127.0 | 127.2 | 127.6 | 0.4 |
| read-back: its disk has read all | 20 servers | 127.1 | 127.5 | 127.8 | 0.2 |
| commit: its ranks have returned | 21 nodes | 129.3 | 129.3 | 129.3 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 20 | 0 | 8.3 | 19.1 | 19.1 | 0 | 129.1 to 129.2 |
| `server::ExpectServer` | 643 | 0 | 19.1 | 241.0 | 454.5 | 0 | 0.8 to 119.6 |
| `server::Probe` | 6657 | 0 | 5.1 | 454.5 | 944.9 | 179 | 1.8 to 128.9 |
| `server::ReadBack` | 20 | 0 | 39.6 | 61.5 | 61.5 | 0 | 129.1 to 129.1 |
| `server::Replicate` | 40 | 0 | 67.8 | 90.8 | 90.8 | 0 | 0.4 to 129.3 |
| `server::Seal` | 20 | 0 | 67.8 | 121.7 | 121.7 | 0 | 129.0 to 129.1 |
| `server::TimeWrites` | 20 | 0 | 9.6 | 12.3 | 12.3 | 0 | 129.0 to 129.0 |
| `server::Write` | 358727 | 1042 | 155.4 | 816.2 | 5746.3 | 4268 | 0.8 to 129.0 |
| a task | 176 | 1864347 | 27530 | 59510 | 61480 |  | 0.6 to 129.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 124 s | 5 | 4 | 7 | 5 | 9 | 0 | 67 | 0 | 0 | 3 | 0 | 143 | 123 | 0 | 5 |
| servers, 0 to 127 s | 7 | 8 | 18 | 25 | 20 | 7 | 0 | 0 | 0 | 17 | 147 | 0 | 146 | 146 | 22 |
| catalogs, 0 to 129 s | 7 | 4 | 5 | 4 | 3 | 1 | 0 | 0 | 0 | 77 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 17.5, 17.8, 18.4 | 1.10 | 0.80 | 1.41 | 1.98 | 3284 | 338 | 579 |
| servers | 15.2, 19.0, 20.2 | 0.45 | 0.52 | 1.20 | 1.34 | 182 | 187 | 313 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 22 | 108 | 387 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m29 | 128.9 | 0.99 | 1.94 | 22 | 80 | 11 | a slower machine |
| node m25 | 124.0 | 1.01 | 1.27 | 14 | 62 | 4 | waiting for others |
| node m27 | 124.0 | 0.99 | 1.38 | 20 | 50 | 5 | waiting for others |
| server m4 | 127.4 | 0.80 | 0.85 | 11 | 15 | 1 | waiting for others |
| server m22 | 127.1 | 0.88 | 1.28 | 30 | 35 | 6 | waiting for others |
| server m15 | 127.0 | 0.96 | 0.98 | 21 | 42 | 5 | waiting for others |

Of the last nodes: 2 waiting for others, 1 a slower machine.
Of the last servers: 3 waiting for others.
Requests to the median server take 197 ms a MB. The slowest are m22 276 (29% stolen), m19 239 (21% stolen), m6 233 (15% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 6 | 5 | 8 | 5 | 12 | 0 | 60 | 0 | 0 | 4 | 0 | 154 | 185 | 0 | 7 |
| nodes, 15 to 30 s | 7 | 4 | 8 | 6 | 11 | 0 | 64 | 0 | 0 | 0 | 0 | 179 | 145 | 0 | 6 |
| nodes, 30 to 45 s | 7 | 5 | 9 | 6 | 12 | 0 | 61 | 0 | 0 | 0 | 0 | 183 | 156 | 0 | 6 |
| nodes, 45 to 60 s | 6 | 4 | 8 | 6 | 7 | 0 | 69 | 0 | 0 | 0 | 0 | 174 | 158 | 0 | 5 |
| nodes, 60 to 75 s | 4 | 3 | 4 | 4 | 6 | 0 | 80 | 0 | 0 | 0 | 0 | 101 | 81 | 0 | 3 |
| nodes, 75 to 90 s | 5 | 4 | 6 | 5 | 14 | 0 | 66 | 0 | 0 | 0 | 0 | 126 | 107 | 0 | 4 |
| nodes, 90 to 105 s | 4 | 3 | 5 | 4 | 9 | 0 | 73 | 0 | 0 | 0 | 0 | 120 | 103 | 0 | 4 |
| nodes, 105 to 120 s | 4 | 3 | 5 | 4 | 5 | 0 | 74 | 0 | 0 | 5 | 0 | 113 | 69 | 0 | 3 |
| nodes, 120 to 129 s | 3 | 2 | 3 | 3 | 3 | 0 | 9 | 0 | 0 | 77 | 0 | 67 | 31 | 0 | 1 |
| servers, 0 to 15 s | 7 | 9 | 19 | 27 | 24 | 1 | 0 | 0 | 0 | 13 | 161 | 0 | 148 | 159 | 14 |
| servers, 15 to 30 s | 8 | 9 | 21 | 30 | 26 | 1 | 0 | 0 | 0 | 5 | 188 | 0 | 185 | 187 | 17 |
| servers, 30 to 45 s | 8 | 9 | 21 | 30 | 26 | 1 | 0 | 0 | 0 | 4 | 192 | 0 | 190 | 191 | 17 |
| servers, 45 to 60 s | 8 | 9 | 20 | 29 | 23 | 5 | 0 | 0 | 0 | 5 | 183 | 0 | 181 | 181 | 26 |
| servers, 60 to 75 s | 5 | 6 | 14 | 20 | 12 | 14 | 0 | 0 | 0 | 29 | 106 | 0 | 108 | 104 | 28 |
| servers, 75 to 90 s | 6 | 7 | 17 | 24 | 17 | 12 | 0 | 0 | 0 | 18 | 132 | 0 | 133 | 131 | 28 |
| servers, 90 to 105 s | 6 | 7 | 16 | 23 | 17 | 12 | 0 | 0 | 0 | 19 | 125 | 0 | 126 | 124 | 27 |
| servers, 105 to 120 s | 6 | 6 | 15 | 21 | 15 | 10 | 0 | 0 | 0 | 28 | 118 | 0 | 113 | 117 | 21 |
| servers, 120 to 129 s | 4 | 5 | 10 | 14 | 11 | 3 | 0 | 0 | 0 | 53 | 70 | 0 | 82 | 72 | 9 |

## in-job: save of 187.5 GB, 49.4 s

Records of 12 nodes, 20 servers, 3 catalogs.
The limit by `bare`, scaled from 140 GB, is 46.6 s, and this is **1.06** times that.
The root's plan, transfer and sync took 0.1, 48.7, 0.2 s. For each byte, 1.127 went to or from servers and 0.000 between nodes.
Untimed: 5 s to meet, 22 s to prepare, and 2 s afterwards.
Events: 2 `reclaim`, 1 `late_entry`, 1 `maintenance_owner`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 12 nodes | 0.5 | 0.5 | 0.7 | 0.1 |
| transfer: its link has carried all | 12 nodes | 42.7 | 46.9 | 49.1 | 2.2 |
| transfer: its link has carried all | 20 servers | 48.5 | 48.6 | 48.6 | 0.1 |
| seal: its disk has written all | 20 servers | 48.6 | 48.6 | 48.7 | 0.1 |
| read-back: its disk has read all | 20 servers | 48.8 | 48.9 | 49.0 | 0.1 |
| commit: its ranks have returned | 12 nodes | 49.4 | 49.4 | 49.4 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 20 | 0 | 4.9 | 11.7 | 11.7 | 0 | 49.2 to 49.2 |
| `server::ExpectServer` | 264 | 0 | 6.8 | 67.8 | 134.2 | 0 | 0.4 to 38.8 |
| `server::Probe` | 484 | 0 | 37.7 | 253.1 | 356.1 | 0 | 1.7 to 46.4 |
| `server::ReadBack` | 20 | 0 | 22.1 | 39.6 | 39.6 | 0 | 49.2 to 49.2 |
| `server::Replicate` | 40 | 0 | 36.0 | 78.5 | 78.5 | 0 | 0.2 to 49.4 |
| `server::Seal` | 20 | 0 | 36.0 | 148.0 | 148.0 | 0 | 49.0 to 49.2 |
| `server::TimeWrites` | 20 | 0 | 2.5 | 5.6 | 5.6 | 0 | 49.0 to 49.0 |
| `server::Write` | 202535 | 1043 | 95.4 | 293.0 | 992.1 | 322 | 0.4 to 49.0 |
| a task | 98 | 1913265 | 10610 | 22730 | 22730 |  | 0.3 to 49.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 47 s | 6 | 3 | 8 | 5 | 10 | 0 | 61 | 0 | 0 | 8 | 0 | 374 | 0 | 1 | 0 |
| servers, 0 to 49 s | 8 | 9 | 17 | 30 | 23 | 1 | 0 | 0 | 0 | 12 | 218 | 0 | 217 | 217 | 16 |
| catalogs, 0 to 49 s | 6 | 4 | 4 | 4 | 6 | 1 | 0 | 0 | 0 | 75 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 17.5, 17.7, 17.9 | 0.77 | 0.46 | 1.04 | 1.29 | 4448 | 16118 | 441 |
| servers | 7.0, 10.9, 11.5 | 0.38 | 0.40 | 0.78 | 1.06 | 72 | 133 | 247 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 127 | 99 | 306 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m25 | 49.1 | 1.01 | 2.51 | 44 | 72 | 0 | waiting for others |
| node m29 | 46.9 | 1.01 | 1.71 | 17 | 66 | 0 | waiting for others |
| node m26 | 43.6 | 0.99 | 1.28 | 16 | 64 | 0 | waiting for others |
| server m18 | 48.6 | 0.64 | 1.63 | 24 | 40 | 5 | waiting for others |
| server m10 | 48.6 | 0.99 | 1.01 | 24 | 33 | 3 | waiting for others |
| server m5 | 48.6 | 1.01 | 0.98 | 24 | 25 | 3 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median server take 105 ms a MB. The slowest are m18 141 (24% stolen), m11 125 (23% stolen), m19 118 (24% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 6 | 4 | 8 | 4 | 7 | 0 | 68 | 0 | 0 | 2 | 0 | 383 | 0 | 2 | 0 |
| nodes, 15 to 30 s | 6 | 3 | 8 | 5 | 11 | 0 | 66 | 0 | 0 | 0 | 0 | 408 | 0 | 0 | 0 |
| nodes, 30 to 45 s | 6 | 3 | 8 | 5 | 11 | 0 | 55 | 0 | 0 | 12 | 0 | 367 | 0 | 0 | 0 |
| nodes, 45 to 49 s | 2 | 1 | 2 | 2 | 4 | 0 | 4 | 0 | 0 | 87 | 0 | 72 | 0 | 0 | 0 |
| servers, 0 to 15 s | 8 | 10 | 18 | 30 | 25 | 1 | 0 | 0 | 0 | 9 | 229 | 0 | 219 | 228 | 15 |
| servers, 15 to 30 s | 9 | 9 | 18 | 32 | 26 | 1 | 0 | 0 | 0 | 4 | 244 | 0 | 242 | 244 | 17 |
| servers, 30 to 45 s | 8 | 9 | 17 | 30 | 23 | 1 | 0 | 0 | 0 | 11 | 220 | 0 | 229 | 220 | 17 |
| servers, 45 to 49 s | 3 | 3 | 8 | 13 | 3 | 3 | 0 | 0 | 0 | 67 | 44 | 0 | 47 | 44 | 5 |

## in-job-restart: restart of 187.5 GB, 131.4 s

Records of 12 nodes, 20 servers, 3 catalogs.
The limit by `bare`, scaled from 140 GB, is 46.6 s, and this is **2.82** times that.
The root's plan, transfer and sync took 0.1, 130.8, 0.0 s. For each byte, 1.007 went to or from servers and 0.744 between nodes.
Untimed: 1 s to meet, 7 s to prepare, and 4 s afterwards.
Events: 4 `reclaim`, 2 `revocation`, 1 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 12 nodes | 0.3 | 0.4 | 0.4 | 0.0 |
| transfer: its link has carried all | 12 nodes | 121.8 | 130.2 | 130.7 | 0.4 |
| transfer: its link has carried all | 20 servers | 129.6 | 129.7 | 129.8 | 0.1 |
| seal: its disk has written all | 13 servers | 105.1 | 117.6 | 131.4 | 13.8 |
| its disk has read all | 20 servers | 129.6 | 129.7 | 129.8 | 0.1 |
| it has returned | 12 nodes | 131.4 | 131.4 | 131.4 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::ExpectServer` | 262 | 0 | 3.3 | 28.2 | 41.6 | 0 | 0.3 to 64.2 |
| `server::Probe` | 1113 | 0 | 5.9 | 78.5 | 307.6 | 1 | 1.7 to 129.5 |
| `server::Read` | 197035 | 963 | 34.2 | 163.1 | 432.9 | 353 | 0.2 to 130.9 |
| `server::Replicate` | 60 | 0 | 45.9 | 95.4 | 95.4 | 0 | 0.2 to 131.3 |
| `share::Deliver` | 90832 | 1545 | 86.5 | 2062.6 | 4288.0 | 15 | 0.4 to 131.1 |
| a task | 89 | 2106742 | 29100 | 64920 | 64920 |  | 0.2 to 131.1 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 130 s | 3 | 3 | 6 | 11 | 14 | 0 | 1 | 33 | 22 | 7 | 212 | 91 | 0 | 0 | 0 |
| servers, 0 to 130 s | 3 | 3 | 10 | 9 | 7 | 1 | 0 | 0 | 0 | 66 | 0 | 73 | 74 | 0 | 3 |
| catalogs, 0 to 131 s | 5 | 3 | 3 | 4 | 7 | 0 | 0 | 0 | 0 | 77 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 26.7, 38.7, 51.1 | 0.53 | 0.46 | 1.04 | 2.29 | 3991 | 16301 | 465 |
| servers | 4.9, 9.9, 11.1 | 0.47 | 0.39 | 1.35 | 0.90 | 1017 | 138 | 246 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 41 | 103 | 311 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m34 | 130.7 | 1.16 | 0.79 | 5 | 49 | 0 | more work |
| node m33 | 130.2 | 1.14 | 1.11 | 14 | 13 | 0 | more work |
| node m31 | 129.9 | 1.32 | 0.63 | 2 | 23 | 0 | more work |
| server m13 | 129.8 | 1.02 | 1.03 | 7 | 13 | 2 | waiting for others |
| server m18 | 129.8 | 0.50 | 1.49 | 3 | 11 | 1 | waiting for others |
| server m21 | 129.7 | 1.04 | 1.11 | 12 | 20 | 1 | waiting for others |

Of the last nodes: 3 more work.
Of the last servers: 3 waiting for others.
Requests to the median node take 103 ms a MB. The slowest are m25 544 (47% stolen), m29 184 (28% stolen), m24 145 (24% stolen).
Requests to the median server take 43 ms a MB. The slowest are m17 50 (27% stolen), m16 48 (13% stolen), m22 48 (16% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 3 | 4 | 7 | 12 | 13 | 0 | 4 | 32 | 24 | 2 | 244 | 89 | 0 | 0 | 0 |
| nodes, 15 to 30 s | 3 | 3 | 7 | 12 | 18 | 0 | 2 | 30 | 24 | 0 | 240 | 95 | 0 | 0 | 0 |
| nodes, 30 to 45 s | 4 | 3 | 7 | 13 | 18 | 0 | 1 | 29 | 25 | 0 | 258 | 107 | 0 | 0 | 0 |
| nodes, 45 to 60 s | 4 | 3 | 8 | 14 | 12 | 0 | 1 | 28 | 29 | 0 | 275 | 124 | 0 | 0 | 0 |
| nodes, 60 to 75 s | 4 | 3 | 7 | 12 | 16 | 0 | 1 | 27 | 30 | 0 | 230 | 98 | 0 | 0 | 0 |
| nodes, 75 to 90 s | 3 | 3 | 6 | 10 | 13 | 0 | 0 | 47 | 18 | 0 | 186 | 87 | 0 | 0 | 0 |
| nodes, 90 to 105 s | 3 | 2 | 5 | 8 | 16 | 0 | 0 | 51 | 15 | 0 | 148 | 69 | 0 | 0 | 0 |
| nodes, 105 to 120 s | 3 | 3 | 7 | 11 | 13 | 0 | 0 | 40 | 19 | 3 | 206 | 100 | 0 | 0 | 0 |
| nodes, 120 to 131 s | 1 | 1 | 2 | 4 | 4 | 0 | 0 | 6 | 5 | 76 | 67 | 33 | 0 | 0 | 0 |
| servers, 0 to 15 s | 4 | 4 | 13 | 12 | 8 | 2 | 0 | 0 | 0 | 58 | 0 | 95 | 95 | 2 | 4 |
| servers, 15 to 30 s | 4 | 4 | 12 | 11 | 7 | 2 | 0 | 0 | 0 | 60 | 0 | 88 | 89 | 0 | 4 |
| servers, 30 to 45 s | 4 | 4 | 12 | 11 | 6 | 2 | 0 | 0 | 0 | 61 | 0 | 92 | 92 | 0 | 3 |
| servers, 45 to 60 s | 4 | 4 | 12 | 11 | 10 | 2 | 0 | 0 | 0 | 56 | 0 | 92 | 92 | 0 | 4 |
| servers, 60 to 75 s | 4 | 3 | 11 | 10 | 8 | 2 | 0 | 0 | 0 | 62 | 0 | 80 | 80 | 0 | 3 |
| servers, 75 to 90 s | 3 | 2 | 8 | 8 | 5 | 1 | 0 | 0 | 0 | 72 | 0 | 60 | 60 | 0 | 2 |
| servers, 90 to 105 s | 2 | 2 | 7 | 7 | 3 | 1 | 0 | 0 | 0 | 78 | 0 | 48 | 49 | 0 | 2 |
| servers, 105 to 120 s | 3 | 3 | 9 | 9 | 7 | 1 | 0 | 0 | 0 | 68 | 0 | 65 | 65 | 0 | 3 |
| servers, 120 to 131 s | 1 | 1 | 4 | 4 | 3 | 1 | 0 | 0 | 0 | 87 | 0 | 21 | 21 | 0 | 1 |

## bare: bare of 140 GB, 34.8 s

Records of 12 nodes, 20 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 3 s to meet, 2 s to prepare, and 1 s afterwards.
Events: 1 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 12 nodes | 23.2 | 27.9 | 34.7 | 6.8 |
| transfer: its link has carried all | 20 servers | 34.0 | 34.1 | 34.2 | 0.0 |
| seal: its disk has written all | 20 servers | 34.0 | 34.2 | 34.2 | 0.0 |
| it has returned | 12 nodes | 23.2 | 27.8 | 34.8 | 7.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 28 s | 0 | 2 | 11 | 7 | 12 | 0 | 0 | 0 | 0 | 68 | 0 | 462 | 0 | 0 | 0 |
| servers, 0 to 34 s | 0 | 6 | 16 | 28 | 23 | 2 | 0 | 0 | 0 | 25 | 231 | 0 | 0 | 231 | 15 |
| catalogs, 0 to 35 s | 5 | 3 | 3 | 3 | 4 | 0 | 0 | 0 | 0 | 81 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 13.1, 13.2, 13.2 | 0.01 | 0.24 | 1.18 | 1.33 | 3686 | 2412 | 223 |
| servers | 6.2, 8.1, 10.5 | 0.01 | 0.26 | 0.69 | 0.98 | 46 | 161 | 240 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 39 | 104 | 297 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m25 | 34.7 | 1.00 | 3.51 | 49 | 70 | 0 | waiting for others |
| node m33 | 27.9 | 1.00 | 2.16 | 30 | 66 | 0 | waiting for others |
| node m29 | 25.4 | 1.00 | 1.80 | 19 | 59 | 0 | waiting for others |
| server m16 | 34.2 | 0.78 | 1.26 | 21 | 13 | 2 | waiting for others |
| server m6 | 34.2 | 0.76 | 1.45 | 37 | 36 | 3 | waiting for others |
| server m12 | 34.1 | 0.86 | 1.13 | 21 | 18 | 1 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 0 | 3 | 13 | 8 | 12 | 0 | 0 | 0 | 0 | 64 | 0 | 529 | 0 | 0 | 0 |
| nodes, 15 to 30 s | 0 | 2 | 8 | 5 | 10 | 0 | 0 | 0 | 0 | 76 | 0 | 336 | 0 | 0 | 0 |
| nodes, 30 to 35 s | 0 | 0 | 1 | 1 | 4 | 0 | 0 | 0 | 0 | 94 | 0 | 37 | 0 | 0 | 0 |
| servers, 0 to 15 s | 0 | 8 | 20 | 34 | 30 | 1 | 0 | 0 | 0 | 7 | 316 | 0 | 0 | 315 | 18 |
| servers, 15 to 30 s | 0 | 5 | 15 | 26 | 20 | 4 | 0 | 0 | 0 | 29 | 202 | 0 | 0 | 203 | 16 |
| servers, 30 to 35 s | 0 | 1 | 5 | 8 | 4 | 2 | 0 | 0 | 0 | 79 | 23 | 0 | 0 | 23 | 3 |

## faults: save of 187.5 GB, 77.9 s

Records of 12 aggregators, 20 servers, 3 catalogs.
The limit by `bare`, scaled from 140 GB, is 46.6 s, and this is **1.67** times that.
The root's plan, transfer and sync took 0.2, 67.6, 9.9 s. For each byte, 1.173 went to or from servers and 0.295 between nodes.
Untimed: 1 s to meet, 17 s to prepare, and 4 s afterwards.
Events: 11 `revocation`, 2 `reclaim`, 1 `late_entry`, 1 `rebuild`.
lose-server on m16 after 45.7 s.
kill-aggregator on m27 after 15.7 s.
pause-aggregator on m34 after 25.7 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 12 aggregators | 0.5 | 0.6 | 0.6 | 0.1 |
| transfer: its link has carried all | 12 aggregators | 67.9 | 68.0 | 68.0 | 0.0 |
| transfer: its link has carried all | 20 servers | 67.9 | 68.0 | 68.1 | 0.1 |
| seal: its disk has written all | 20 servers | 73.8 | 74.7 | 74.9 | 0.2 |
| read-back: its disk has read all | 20 servers | 74.1 | 75.1 | 75.4 | 0.3 |
| commit: its ranks have returned | 12 aggregators | 77.9 | 77.9 | 77.9 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 19 | 0 | 7.5 | 19.1 | 19.1 | 0 | 77.7 to 77.8 |
| `server::Delete` | 102 | 0 | 10.1 | 208.2 | 241.0 | 0 | 15.8 to 75.6 |
| `server::ExpectServer` | 253 | 0 | 7.5 | 134.2 | 140.9 | 0 | 0.4 to 2.7 |
| `server::Fence` | 116 | 0 | 1.9 | 67.8 | 67.8 | 0 | 15.7 to 73.6 |
| `server::Inventory` | 116 | 0 | 3.6 | 163.1 | 171.3 | 0 | 15.8 to 75.6 |
| `server::Probe` | 1290 | 0 | 14.2 | 188.9 | 241.0 | 0 | 1.7 to 75.6 |
| `server::Read` | 106 | 20 | 3.1 | 58.6 | 82.4 | 0 | 68.0 to 74.3 |
| `server::ReadBack` | 19 | 0 | 28.2 | 82.4 | 82.4 | 0 | 77.7 to 77.7 |
| `server::Replicate` | 39 | 0 | 45.9 | 64.6 | 64.6 | 0 | 0.2 to 77.9 |
| `server::Seal` | 19 | 0 | 41.6 | 110.4 | 110.4 | 0 | 67.9 to 68.0 |
| `server::SealOwn` | 2077 | 0 | 5.9 | 115.9 | 241.0 | 0 | 68.3 to 77.7 |
| `server::TimeWrites` | 19 | 0 | 2.5 | 4.6 | 4.6 | 0 | 67.9 to 67.9 |
| `server::Write` | 218584 | 1040 | 67.8 | 339.2 | 899.9 | 290 | 0.4 to 77.6 |
| `share::Pull` | 4850 | 11542 | 477.2 | 2632.4 | 3704.1 | 40 | 0.7 to 77.6 |
| a task | 242 | 774793 | 3060 | 38850 | 41250 |  | 0.3 to 77.6 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 68 s | 5 | 4 | 8 | 7 | 13 | 0 | 19 | 15 | 16 | 12 | 63 | 333 | 0 | 0 | 0 |
| servers, 0 to 68 s | 7 | 7 | 15 | 26 | 15 | 2 | 0 | 0 | 0 | 27 | 161 | 0 | 160 | 161 | 14 |
| catalogs, 0 to 78 s | 6 | 4 | 4 | 4 | 4 | 1 | 0 | 0 | 0 | 77 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 20.4, 29.3, 34.9 | 0.66 | 0.49 | 1.04 | 1.68 | 4607 | 16210 | 441 |
| servers | 9.2, 11.7, 11.9 | 0.44 | 0.45 | 0.95 | 0.97 | 67 | 160 | 246 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 115 | 107 | 309 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m30 | 68.0 | 1.06 | 0.86 | 5 | 37 | 0 | waiting for others |
| aggregator m33 | 68.0 | 0.79 | 2.43 | 38 | 6 | 0 | waiting for others |
| aggregator m24 | 68.0 | 1.00 | 1.45 | 21 | 18 | 0 | waiting for others |
| server m18 | 68.1 | 0.78 | 1.46 | 17 | 27 | 4 | waiting for others |
| server m11 | 68.0 | 0.95 | 1.09 | 14 | 22 | 2 | waiting for others |
| server m12 | 68.0 | 0.96 | 1.09 | 14 | 20 | 10 | waiting for others |

Of the last aggregators: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 31 ms a MB. The slowest are m27 84 (14% stolen), m33 52 (36% stolen), m34 49 (4% stolen).
Requests to the median server take 89 ms a MB. The slowest are m16 110 (13% stolen), m18 108 (16% stolen), m11 100 (13% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 15 s | 6 | 5 | 9 | 6 | 12 | 0 | 52 | 0 | 8 | 2 | 14 | 411 | 0 | 0 | 0 |
| aggregators, 15 to 30 s | 7 | 4 | 9 | 6 | 12 | 0 | 32 | 3 | 18 | 8 | 30 | 424 | 0 | 0 | 0 |
| aggregators, 30 to 45 s | 4 | 3 | 8 | 9 | 19 | 0 | 1 | 25 | 19 | 11 | 91 | 294 | 0 | 0 | 0 |
| aggregators, 45 to 60 s | 4 | 3 | 8 | 10 | 14 | 0 | 1 | 29 | 19 | 13 | 101 | 267 | 0 | 0 | 0 |
| aggregators, 60 to 75 s | 4 | 3 | 6 | 7 | 6 | 0 | 4 | 24 | 16 | 30 | 74 | 186 | 0 | 0 | 0 |
| aggregators, 75 to 78 s | 1 | 1 | 1 | 2 | 2 | 0 | 0 | 7 | 3 | 83 | 17 | 23 | 0 | 0 | 0 |
| servers, 0 to 15 s | 9 | 9 | 17 | 31 | 27 | 1 | 0 | 0 | 0 | 6 | 236 | 0 | 223 | 235 | 21 |
| servers, 15 to 30 s | 9 | 9 | 17 | 32 | 27 | 1 | 0 | 0 | 0 | 5 | 235 | 0 | 240 | 236 | 20 |
| servers, 30 to 45 s | 6 | 6 | 16 | 26 | 7 | 2 | 0 | 0 | 0 | 37 | 122 | 0 | 126 | 122 | 9 |
| servers, 45 to 60 s | 5 | 5 | 14 | 22 | 7 | 3 | 0 | 0 | 0 | 45 | 99 | 0 | 97 | 99 | 8 |
| servers, 60 to 75 s | 4 | 4 | 9 | 14 | 6 | 2 | 0 | 0 | 0 | 61 | 67 | 0 | 69 | 67 | 7 |
| servers, 75 to 78 s | 1 | 1 | 1 | 3 | 2 | 0 | 0 | 0 | 0 | 91 | 4 | 0 | 6 | 4 | 1 |

## faults-restart: restart of 187.5 GB, 131.4 s

Records of 12 aggregators, 20 servers, 3 catalogs.
The limit by `bare`, scaled from 140 GB, is 46.6 s, and this is **2.82** times that.
The root's plan, transfer and sync took 0.1, 130.9, 0.0 s. For each byte, 1.040 went to or from servers and 0.784 between nodes.
Untimed: 1 s to meet, 9 s to prepare, and 5 s afterwards.
Events: 4 `reclaim`, 2 `late_entry`, 1 `revocation`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 10 aggregators | 0.4 | 0.4 | 0.4 | 0.0 |
| transfer: its link has carried all | 12 aggregators | 129.8 | 130.5 | 130.9 | 0.4 |
| transfer: its link has carried all | 19 servers | 129.9 | 130.0 | 130.0 | 0.0 |
| seal: its disk has written all | 4 servers | 84.3 | 110.8 | 110.8 | 0.0 |
| its disk has read all | 19 servers | 129.8 | 129.9 | 130.0 | 0.0 |
| it has returned | 12 aggregators | 131.4 | 131.4 | 131.4 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::ExpectServer` | 29 | 0 | 4.6 | 229.6 | 229.6 | 0 | 1.4 to 110.9 |
| `server::Probe` | 2271 | 0 | 5.9 | 307.6 | 1205.9 | 12 | 1.4 to 125.6 |
| `server::Read` | 203599 | 957 | 34.2 | 163.1 | 992.1 | 1255 | 0.2 to 131.0 |
| `server::Replicate` | 57 | 0 | 31.1 | 43.7 | 43.7 | 0 | 0.2 to 131.4 |
| `share::Deliver` | 109448 | 1713 | 48.2 | 1396.0 | 4727.5 | 0 | 0.4 to 131.2 |
| a task | 90 | 2083333 | 25040 | 61190 | 61190 |  | 0.3 to 131.2 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 131 s | 4 | 3 | 7 | 11 | 13 | 0 | 1 | 22 | 22 | 16 | 219 | 96 | 0 | 0 | 0 |
| servers, 0 to 130 s | 4 | 3 | 11 | 10 | 7 | 2 | 0 | 0 | 0 | 64 | 0 | 76 | 76 | 0 | 3 |
| catalogs, 0 to 131 s | 5 | 3 | 3 | 4 | 6 | 0 | 0 | 0 | 0 | 79 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 15.4, 46.2, 53.1 | 0.56 | 0.50 | 1.04 | 2.11 | 4800 | 16303 | 439 |
| servers | 0.0, 10.6, 11.1 | 0.48 | 0.44 | 1.38 | 0.97 | 1668 | 162 | 244 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 40 | 107 | 314 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m25 | 130.9 | 0.98 | 1.71 | 34 | 57 | 0 | waiting for others |
| aggregator m29 | 130.5 | 0.90 | 1.73 | 30 | 49 | 0 | waiting for others |
| aggregator m23 | 130.3 | 1.05 | 1.15 | 15 | 58 | 0 | waiting for others |
| server m3 | 130.0 | 1.03 | 0.93 | 4 | 27 | 2 | waiting for others |
| server m6 | 130.0 | 1.03 | 1.15 | 11 | 35 | 3 | waiting for others |
| server m8 | 129.9 | 1.02 | 0.91 | 4 | 17 | 1 | waiting for others |

Of the last aggregators: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 60 ms a MB. The slowest are m33 247 (40% stolen), m29 134 (29% stolen), m25 106 (34% stolen).
Requests to the median server take 41 ms a MB. The slowest are m15 56 (24% stolen), m17 48 (33% stolen), m6 43 (11% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 15 s | 3 | 4 | 6 | 11 | 14 | 0 | 2 | 22 | 22 | 16 | 213 | 72 | 0 | 1 | 0 |
| aggregators, 15 to 30 s | 3 | 3 | 6 | 10 | 15 | 0 | 1 | 27 | 20 | 14 | 196 | 80 | 0 | 0 | 0 |
| aggregators, 30 to 45 s | 2 | 2 | 5 | 9 | 17 | 0 | 0 | 35 | 16 | 14 | 152 | 67 | 0 | 0 | 0 |
| aggregators, 45 to 60 s | 3 | 3 | 5 | 9 | 17 | 0 | 0 | 35 | 16 | 12 | 167 | 77 | 0 | 0 | 0 |
| aggregators, 60 to 75 s | 4 | 4 | 8 | 14 | 12 | 0 | 0 | 22 | 23 | 13 | 273 | 128 | 0 | 0 | 0 |
| aggregators, 75 to 90 s | 5 | 4 | 9 | 14 | 8 | 0 | 1 | 20 | 26 | 13 | 301 | 140 | 0 | 0 | 0 |
| aggregators, 90 to 105 s | 4 | 3 | 7 | 12 | 11 | 0 | 4 | 12 | 29 | 16 | 237 | 97 | 0 | 0 | 0 |
| aggregators, 105 to 120 s | 4 | 3 | 7 | 12 | 17 | 0 | 3 | 12 | 28 | 14 | 220 | 98 | 0 | 0 | 0 |
| aggregators, 120 to 131 s | 3 | 3 | 6 | 11 | 8 | 0 | 0 | 13 | 17 | 39 | 199 | 97 | 0 | 0 | 0 |
| servers, 0 to 15 s | 4 | 4 | 12 | 11 | 7 | 2 | 0 | 0 | 0 | 60 | 0 | 86 | 86 | 0 | 3 |
| servers, 15 to 30 s | 4 | 3 | 10 | 9 | 7 | 1 | 0 | 0 | 0 | 65 | 0 | 71 | 71 | 0 | 3 |
| servers, 30 to 45 s | 3 | 2 | 8 | 7 | 5 | 1 | 0 | 0 | 0 | 74 | 0 | 52 | 52 | 0 | 2 |
| servers, 45 to 60 s | 3 | 2 | 8 | 8 | 5 | 1 | 0 | 0 | 0 | 72 | 0 | 55 | 55 | 0 | 2 |
| servers, 60 to 75 s | 4 | 4 | 12 | 11 | 8 | 2 | 0 | 0 | 0 | 60 | 0 | 88 | 88 | 0 | 4 |
| servers, 75 to 90 s | 4 | 4 | 13 | 11 | 6 | 2 | 0 | 0 | 0 | 60 | 0 | 98 | 99 | 0 | 3 |
| servers, 90 to 105 s | 4 | 4 | 11 | 10 | 8 | 2 | 0 | 0 | 0 | 61 | 0 | 85 | 85 | 0 | 4 |
| servers, 105 to 120 s | 4 | 3 | 10 | 10 | 11 | 1 | 0 | 0 | 0 | 61 | 0 | 74 | 75 | 0 | 4 |
| servers, 120 to 131 s | 3 | 3 | 9 | 8 | 9 | 1 | 0 | 0 | 0 | 67 | 0 | 62 | 62 | 0 | 3 |
