
## in-job: save of 4000 GB, 96.8 s

Records of 256 nodes, 240 servers, 3 catalogs.
The limit by `bare`, scaled from 2400 GB, is 74.2 s, and this is **1.30** times that.
The root's plan, transfer and sync took 1.1, 92.9, 1.7 s. For each byte, 1.127 went to or from servers and 0.000 between nodes.
Untimed: 41 s to meet, 83 s to prepare, and 9 s afterwards.
Events: 3 `reclaim`, 1 `late_entry`, 1 `maintenance_owner`.
**down** at the start: m7:7400 m10:7400 m18:7400 m26:7400 m27:7400 m30:7400 m32:7400 m39:7400 m40:7400 m46:7400 m50:7400 m53:7400 m57:7400 m67:7400 m68:7400 m71:7400 m73:7400 m86:7400 m96:7400 m99:7400 m102:7400 m104:7400 m105:7400 m106:7400 m107:7400 m120:7400 m121:7400 m123:7400 m124:7400 m126:7400 m127:7400 m136:7400 m137:7400 m138:7400 m145:7400 m149:7400 m150:7400 m151:7400 m152:7400 m153:7400 m159:7400 m161:7400 m163:7400 m164:7400 m170:7400 m172:7400 m177:7400 m180:7400 m188:7400 m195:7400 m200:7400 m202:7400 m203:7400 m205:7400 m208:7400 m209:7400 m212:7400 m215:7400 m217:7400 m218:7400 m219:7400 m234:7400 m235:7400 m238:7400 m239:7400 m240:7400 m241:7400 m242:7400.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 256 nodes | 2.0 | 2.2 | 3.2 | 1.0 |
| transfer: its link has carried all | 256 nodes | 77.2 | 79.7 | 94.3 | 14.6 |
| transfer: its link has carried all | 240 servers | 81.6 | 90.7 | 92.0 | 1.4 |
| seal: its disk has written all | 240 servers | 82.9 | 92.1 | 96.3 | 4.2 |
| read-back: its disk has read all | 240 servers | 83.0 | 91.5 | 92.7 | 1.2 |
| commit: its ranks have returned | 256 nodes | 96.7 | 96.8 | 96.8 | 0.1 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 240 | 0 | 18.2 | 29.6 | 32.6 | 0 | 96.3 to 96.3 |
| `server::ExpectServer` | 8244 | 0 | 26.8 | 179.9 | 671.5 | 0 | 1.9 to 76.6 |
| `server::Probe` | 12813 | 0 | 78.5 | 639.5 | 1266.2 | 328 | 2.9 to 95.6 |
| `server::ReadBack` | 240 | 0 | 43.7 | 105.2 | 171.3 | 0 | 96.1 to 96.3 |
| `server::Replicate` | 480 | 0 | 356.1 | 609.1 | 671.5 | 0 | 0.8 to 97.0 |
| `server::Seal` | 240 | 0 | 74.7 | 816.2 | 1465.8 | 0 | 94.6 to 96.1 |
| `server::TimeWrites` | 240 | 0 | 17.3 | 21.0 | 22.1 | 0 | 94.6 to 94.6 |
| `server::Write` | 4323807 | 1043 | 171.3 | 501.1 | 2062.6 | 8653 | 1.9 to 94.6 |
| a task | 2083 | 1920307 | 18440 | 33880 | 48630 |  | 1.7 to 94.6 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 80 s | 4 | 2 | 5 | 4 | 9 | 0 | 70 | 0 | 0 | 5 | 0 | 221 | 0 | 0 | 0 |
| servers, 0 to 91 s | 8 | 9 | 15 | 27 | 26 | 1 | 0 | 0 | 0 | 14 | 208 | 0 | 207 | 207 | 19 |
| catalogs, 0 to 97 s | 22 | 12 | 15 | 18 | 6 | 2 | 0 | 0 | 0 | 26 | 0 | 2 | 0 | 2 | 8 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 16.7, 17.6, 18.7 | 0.94 | 0.57 | 1.15 | 2.10 | 6445 | 16818 | 3223 |
| servers | 11.4, 19.2, 23.6 | 0.39 | 0.41 | 0.75 | 1.25 | 127 | 199 | 1104 |
| catalogs | 0.1, 0.2, 0.3 |  |  |  |  | 2392 | 269 | 2728 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m488 | 94.3 | 0.99 | 4.07 | 58 | 78 | 0 | waiting for others |
| node m279 | 92.2 | 0.98 | 3.48 | 50 | 81 | 0 | a slower machine |
| node m344 | 86.6 | 1.00 | 3.39 | 49 | 77 | 0 | waiting for others |
| server m181 | 92.0 | 0.74 | 1.44 | 27 | 32 | 3 | waiting for others |
| server m200 | 92.0 | 0.81 | 1.28 | 25 | 26 | 3 | waiting for others |
| server m180 | 92.0 | 0.87 | 1.17 | 25 | 20 | 2 | waiting for others |

Of the last nodes: 23 waiting for others, 2 a slower machine.
Of the last servers: 21 waiting for others, 3 more work.
Requests to the median server take 183 ms a MB. The slowest are m109 233 (33% stolen), m166 228 (33% stolen), m67 228 (31% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 3 | 3 | 5 | 4 | 11 | 0 | 62 | 0 | 0 | 12 | 0 | 189 | 0 | 0 | 0 |
| nodes, 15 to 30 s | 4 | 2 | 5 | 4 | 10 | 0 | 74 | 0 | 0 | 0 | 0 | 232 | 0 | 0 | 0 |
| nodes, 30 to 45 s | 4 | 2 | 5 | 4 | 9 | 0 | 75 | 0 | 0 | 0 | 0 | 234 | 0 | 0 | 0 |
| nodes, 45 to 60 s | 4 | 2 | 5 | 4 | 9 | 0 | 75 | 0 | 0 | 0 | 0 | 234 | 0 | 0 | 0 |
| nodes, 60 to 75 s | 4 | 2 | 5 | 4 | 8 | 0 | 75 | 0 | 0 | 1 | 0 | 226 | 0 | 0 | 0 |
| nodes, 75 to 90 s | 1 | 1 | 1 | 1 | 3 | 0 | 11 | 0 | 0 | 80 | 0 | 64 | 0 | 0 | 0 |
| nodes, 90 to 97 s | 0 | 0 | 0 | 1 | 1 | 0 | 0 | 0 | 0 | 98 | 0 | 1 | 0 | 0 | 0 |
| servers, 0 to 15 s | 7 | 10 | 16 | 27 | 26 | 0 | 0 | 0 | 0 | 14 | 201 | 0 | 181 | 198 | 14 |
| servers, 15 to 30 s | 9 | 10 | 18 | 31 | 31 | 0 | 0 | 0 | 0 | 1 | 247 | 0 | 239 | 245 | 18 |
| servers, 30 to 45 s | 9 | 10 | 18 | 31 | 31 | 1 | 0 | 0 | 0 | 1 | 250 | 0 | 244 | 249 | 20 |
| servers, 45 to 60 s | 9 | 10 | 18 | 32 | 30 | 1 | 0 | 0 | 0 | 1 | 250 | 0 | 246 | 249 | 24 |
| servers, 60 to 75 s | 9 | 10 | 18 | 31 | 30 | 2 | 0 | 0 | 0 | 1 | 241 | 0 | 240 | 240 | 27 |
| servers, 75 to 90 s | 4 | 3 | 7 | 12 | 9 | 2 | 0 | 0 | 0 | 62 | 68 | 0 | 100 | 70 | 10 |
| servers, 90 to 97 s | 1 | 1 | 1 | 2 | 2 | 1 | 0 | 0 | 0 | 92 | 1 | 0 | 2 | 2 | 1 |

## in-job-restart: restart of 4000 GB, 129.4 s

Records of 256 nodes, 240 servers, 3 catalogs.
The limit by `bare`, scaled from 2400 GB, is 74.2 s, and this is **1.74** times that.
The root's plan, transfer and sync took 7.4, 119.3, 0.0 s. For each byte, 1.001 went to or from servers and 0.077 between nodes.
Untimed: 11 s to meet, 41 s to prepare, and 14 s afterwards.
Events: 423 `revocation`, 4 `reclaim`, 3 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 256 nodes | 2.3 | 3.6 | 3.6 | 0.1 |
| transfer: its link has carried all | 256 nodes | 121.3 | 123.2 | 127.0 | 3.7 |
| transfer: its link has carried all | 240 servers | 120.9 | 122.1 | 124.3 | 2.2 |
| seal: its disk has written all | 38 servers | 111.5 | 127.0 | 128.5 | 1.5 |
| its disk has read all | 240 servers | 120.9 | 122.2 | 124.5 | 2.3 |
| it has returned | 256 nodes | 129.3 | 129.3 | 129.4 | 0.1 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 1144374 | 288 | 4.2 | 609.1 | 4727.5 | 4344 | 2.2 to 128.1 |
| `post::Relay` | 444164 | 0 | 9.2 | 477.2 | 1616.1 | 26 | 2.2 to 127.2 |
| `server::ExpectServer` | 40803 | 0 | 8.3 | 265.7 | 1041.7 | 0 | 2.2 to 124.0 |
| `server::Probe` | 113909 | 0 | 74.7 | 501.1 | 1465.8 | 8364 | 5.9 to 129.1 |
| `server::Read` | 4130699 | 976 | 74.7 | 501.1 | 1696.9 | 251912 | 1.5 to 128.1 |
| `server::Replicate` | 720 | 0 | 356.1 | 526.2 | 705.1 | 0 | 1.5 to 129.3 |
| a task | 10972 | 364564 | 3660 | 11130 | 19070 |  | 2.1 to 128.1 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 123 s | 4 | 2 | 4 | 9 | 8 | 0 | 38 | 4 | 6 | 26 | 144 | 11 | 0 | 0 | 0 |
| servers, 0 to 122 s | 6 | 7 | 19 | 13 | 17 | 1 | 0 | 0 | 0 | 36 | 0 | 144 | 144 | 0 | 7 |
| catalogs, 0 to 129 s | 17 | 10 | 12 | 15 | 5 | 2 | 0 | 0 | 0 | 40 | 0 | 1 | 0 | 2 | 6 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 16.9, 19.1, 22.2 | 1.21 | 0.79 | 1.34 | 2.62 | 530 | 17380 | 3506 |
| servers | 10.5, 17.9, 22.6 | 0.44 | 0.50 | 1.35 | 1.21 | 3728 | 284 | 1714 |
| catalogs | 0.1, 0.2, 0.2 |  |  |  |  | 995 | 267 | 2791 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m348 | 127.0 | 1.02 | 2.87 | 52 | 84 | 0 | a slower machine |
| node m452 | 126.8 | 0.96 | 1.45 | 16 | 17 | 0 | waiting for others |
| node m416 | 126.8 | 0.94 | 1.02 | 6 | 8 | 0 | waiting for others |
| server m55 | 124.3 | 0.76 | 1.24 | 11 | 23 | 1 | waiting for others |
| server m160 | 124.1 | 1.07 | 0.99 | 20 | 29 | 3 | waiting for others |
| server m5 | 123.7 | 1.09 | 0.80 | 11 | 19 | 2 | waiting for others |

Of the last nodes: 22 waiting for others, 2 a slower machine, 1 more work.
Of the last servers: 18 waiting for others, 5 more work, 1 a slower machine.
Requests to the median node take 79 ms a MB. The slowest are m348 621 (51% stolen), m375 606 (42% stolen), m453 549 (44% stolen).
Requests to the median server take 102 ms a MB. The slowest are m199 329 (35% stolen), m117 322 (24% stolen), m232 318 (21% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 3 | 3 | 4 | 8 | 7 | 0 | 43 | 0 | 3 | 29 | 137 | 4 | 0 | 0 | 0 |
| nodes, 15 to 30 s | 5 | 4 | 6 | 10 | 11 | 0 | 50 | 3 | 11 | 0 | 204 | 22 | 0 | 0 | 0 |
| nodes, 30 to 45 s | 1 | 1 | 1 | 2 | 2 | 0 | 1 | 12 | 1 | 81 | 13 | 7 | 0 | 0 | 0 |
| nodes, 45 to 60 s | 3 | 2 | 3 | 8 | 7 | 0 | 34 | 0 | 2 | 41 | 116 | 3 | 0 | 0 | 0 |
| nodes, 60 to 75 s | 5 | 3 | 5 | 13 | 12 | 0 | 57 | 0 | 5 | 0 | 205 | 5 | 0 | 0 | 0 |
| nodes, 75 to 90 s | 5 | 3 | 6 | 11 | 10 | 0 | 49 | 3 | 12 | 1 | 209 | 24 | 0 | 0 | 0 |
| nodes, 90 to 105 s | 3 | 2 | 3 | 6 | 5 | 0 | 20 | 5 | 3 | 54 | 83 | 8 | 0 | 0 | 0 |
| nodes, 105 to 120 s | 5 | 3 | 6 | 14 | 10 | 0 | 53 | 1 | 8 | 0 | 203 | 9 | 0 | 0 | 0 |
| nodes, 120 to 129 s | 1 | 1 | 1 | 3 | 3 | 0 | 3 | 10 | 3 | 76 | 24 | 11 | 0 | 0 | 0 |
| servers, 0 to 15 s | 6 | 7 | 19 | 12 | 18 | 1 | 0 | 0 | 0 | 36 | 0 | 143 | 144 | 0 | 7 |
| servers, 15 to 30 s | 9 | 10 | 26 | 17 | 22 | 1 | 0 | 0 | 0 | 15 | 0 | 194 | 194 | 0 | 8 |
| servers, 30 to 45 s | 1 | 0 | 2 | 3 | 3 | 0 | 0 | 0 | 0 | 91 | 0 | 7 | 7 | 0 | 0 |
| servers, 45 to 60 s | 5 | 6 | 16 | 11 | 15 | 1 | 0 | 0 | 0 | 46 | 0 | 121 | 121 | 0 | 6 |
| servers, 60 to 75 s | 9 | 11 | 28 | 18 | 25 | 1 | 0 | 0 | 0 | 8 | 0 | 213 | 213 | 0 | 10 |
| servers, 75 to 90 s | 9 | 10 | 26 | 18 | 21 | 1 | 0 | 0 | 0 | 16 | 0 | 198 | 198 | 0 | 9 |
| servers, 90 to 105 s | 4 | 4 | 12 | 9 | 11 | 0 | 0 | 0 | 0 | 61 | 0 | 81 | 81 | 0 | 4 |
| servers, 105 to 120 s | 9 | 10 | 27 | 19 | 24 | 1 | 0 | 0 | 0 | 10 | 0 | 207 | 207 | 0 | 9 |
| servers, 120 to 129 s | 1 | 1 | 4 | 5 | 4 | 0 | 0 | 0 | 0 | 85 | 0 | 14 | 14 | 0 | 1 |

## bare: bare of 2400 GB, 44.5 s

Records of 256 nodes, 240 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 21 s to meet, 10 s to prepare, and 1 s afterwards.
Events: 1 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 256 nodes | 36.8 | 38.2 | 44.4 | 6.2 |
| transfer: its link has carried all | 240 servers | 37.6 | 39.3 | 43.8 | 4.5 |
| seal: its disk has written all | 240 servers | 37.6 | 39.4 | 43.8 | 4.4 |
| it has returned | 256 nodes | 36.8 | 38.1 | 44.5 | 6.4 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 38 s | 0 | 1 | 7 | 6 | 8 | 0 | 0 | 0 | 0 | 77 | 0 | 276 | 0 | 0 | 0 |
| servers, 0 to 39 s | 0 | 7 | 20 | 33 | 29 | 2 | 0 | 0 | 0 | 8 | 286 | 0 | 0 | 286 | 18 |
| catalogs, 0 to 45 s | 16 | 10 | 12 | 14 | 6 | 2 | 0 | 0 | 0 | 41 | 0 | 1 | 0 | 2 | 6 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 10.5, 10.6, 10.6 | 0.01 | 0.22 | 1.23 | 1.53 | 6451 | 2509 | 1249 |
| servers | 7.2, 11.3, 17.1 | 0.02 | 0.26 | 0.69 | 1.03 | 85 | 312 | 1311 |
| catalogs | 0.0, 0.1, 0.1 |  |  |  |  | 581 | 239 | 2261 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m375 | 44.4 | 1.00 | 3.82 | 54 | 72 | 0 | waiting for others |
| node m356 | 40.3 | 1.00 | 3.47 | 51 | 66 | 0 | waiting for others |
| node m428 | 38.8 | 1.00 | 2.93 | 41 | 62 | 0 | waiting for others |
| server m129 | 43.8 | 0.68 | 1.50 | 34 | 16 | 17 | waiting for others |
| server m139 | 43.7 | 0.77 | 1.36 | 27 | 30 | 24 | waiting for others |
| server m136 | 43.7 | 0.74 | 1.42 | 27 | 24 | 24 | waiting for others |

Of the last nodes: 25 waiting for others.
Of the last servers: 20 waiting for others, 4 more work.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 15 s | 0 | 1 | 7 | 7 | 9 | 0 | 0 | 0 | 0 | 76 | 0 | 278 | 0 | 0 | 0 |
| nodes, 15 to 30 s | 0 | 1 | 7 | 7 | 9 | 0 | 0 | 0 | 0 | 76 | 0 | 286 | 0 | 0 | 0 |
| nodes, 30 to 45 s | 0 | 1 | 4 | 3 | 4 | 0 | 0 | 0 | 0 | 89 | 0 | 145 | 0 | 0 | 0 |
| servers, 0 to 15 s | 0 | 8 | 21 | 35 | 31 | 0 | 0 | 0 | 0 | 5 | 295 | 0 | 0 | 294 | 19 |
| servers, 15 to 30 s | 0 | 8 | 20 | 35 | 31 | 0 | 0 | 0 | 0 | 5 | 304 | 0 | 0 | 304 | 16 |
| servers, 30 to 45 s | 0 | 4 | 11 | 19 | 16 | 9 | 0 | 0 | 0 | 40 | 155 | 0 | 0 | 156 | 20 |
