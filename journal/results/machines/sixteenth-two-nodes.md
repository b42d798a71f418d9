
## faults-before: save of 250 GB, 124.2 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-before`, scaled from 150 GB, is 54.3 s, and this is **2.29** times that.
The root's plan, transfer and sync took 0.1, 115.3, 8.6 s. For each byte, 1.159 went to or from servers and 0.607 between nodes.
Untimed: 4 s to meet, 17 s to prepare, and 4 s afterwards.
Events: 15 `revocation`, 2 `reclaim`, 1 `maintenance_owner`, 1 `late_entry`, 1 `rebuild`.
lose-server on m13 after 40.5 s.
kill-aggregator on m27 after 15.6 s.
pause-aggregator on m34 after 23.6 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 aggregators | 0.4 | 0.5 | 0.6 | 0.0 |
| transfer: its link has carried all | 16 aggregators | 115.5 | 115.7 | 115.7 | 0.0 |
| transfer: its link has carried all | 20 servers | 114.7 | 115.7 | 115.8 | 0.0 |
| seal: its disk has written all | 20 servers | 119.6 | 120.2 | 120.3 | 0.1 |
| read-back: its disk has read all | 20 servers | 120.5 | 121.0 | 121.6 | 0.6 |
| commit: its ranks have returned | 16 aggregators | 124.2 | 124.2 | 124.2 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 19 | 0 | 11.1 | 15.7 | 15.7 | 0 | 124.1 to 124.1 |
| `server::Delete` | 80 | 0 | 10.6 | 307.6 | 307.6 | 0 | 15.9 to 123.6 |
| `server::ExpectServer` | 394 | 0 | 14.2 | 140.9 | 229.6 | 0 | 0.4 to 45.2 |
| `server::Fence` | 154 | 0 | 2.5 | 198.3 | 293.0 | 0 | 15.6 to 121.6 |
| `server::Inventory` | 154 | 0 | 3.3 | 127.8 | 171.3 | 0 | 15.9 to 123.6 |
| `server::Probe` | 2298 | 0 | 20.0 | 412.3 | 740.3 | 27 | 1.4 to 123.6 |
| `server::Read` | 153 | 11 | 3.8 | 110.4 | 127.8 | 0 | 115.7 to 120.5 |
| `server::ReadBack` | 19 | 0 | 50.6 | 95.4 | 95.4 | 0 | 124.0 to 124.1 |
| `server::Replicate` | 39 | 0 | 31.1 | 43.7 | 43.7 | 0 | 0.1 to 124.2 |
| `server::Seal` | 19 | 0 | 95.4 | 115.9 | 115.9 | 0 | 115.6 to 115.7 |
| `server::SealOwn` | 2563 | 0 | 5.6 | 140.9 | 279.0 | 0 | 116.1 to 124.0 |
| `server::TimeWrites` | 19 | 0 | 2.6 | 5.4 | 5.4 | 0 | 115.6 to 115.6 |
| `server::Write` | 283874 | 1029 | 71.2 | 454.5 | 1696.9 | 1567 | 0.4 to 124.0 |
| `share::Pull` | 12037 | 12786 | 293.0 | 3527.7 | 6652.0 | 38 | 0.2 to 124.0 |
| a task | 521 | 479846 | 3650 | 29020 | 55230 |  | 0.2 to 124.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 116 s | 4 | 3 | 9 | 8 | 8 | 0 | 4 | 12 | 32 | 19 | 74 | 231 | 0 | 0 | 0 |
| servers, 0 to 116 s | 6 | 7 | 17 | 24 | 15 | 3 | 0 | 0 | 0 | 29 | 124 | 0 | 123 | 123 | 16 |
| catalogs, 0 to 124 s | 3 | 3 | 3 | 3 | 9 | 1 | 0 | 0 | 0 | 79 | 0 | 0 | 0 | 0 | 4 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 19.8, 38.6, 49.2 | 0.71 | 0.55 | 1.41 | 1.34 | 6421 | 16280 | 602 |
| servers | 7.0, 15.3, 15.6 | 0.50 | 0.56 | 1.39 | 1.17 | 62 | 173 | 273 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 30 | 106 | 354 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m30 | 115.7 | 0.86 | 0.85 | 3 | 4 | 0 | waiting for others |
| aggregator m27 | 115.7 | 0.54 | 0.80 | 2 | 3 | 0 | a fault |
| aggregator m23 | 115.7 | 1.03 | 0.95 | 5 | 19 | 0 | waiting for others |
| server m9 | 115.8 | 0.92 | 1.15 | 19 | 17 | 3 | waiting for others |
| server m8 | 115.8 | 0.85 | 1.28 | 21 | 21 | 2 | waiting for others |
| server m14 | 115.7 | 0.93 | 1.14 | 18 | 15 | 3 | waiting for others |

Of the last aggregators: 2 waiting for others, 1 a fault.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 28 ms a MB. The slowest are m38 138 (9% stolen), m26 83 (22% stolen), m34 46 (25% stolen).
Requests to the median server take 94 ms a MB. The slowest are m13 138 (7% stolen), m8 135 (20% stolen), m17 126 (18% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 5 | 6 | 9 | 7 | 9 | 0 | 28 | 0 | 33 | 3 | 48 | 264 | 0 | 0 | 0 |
| aggregators, 10 to 20 s | 6 | 5 | 11 | 9 | 11 | 0 | 12 | 1 | 43 | 2 | 87 | 324 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 5 | 4 | 11 | 10 | 11 | 0 | 1 | 6 | 45 | 7 | 100 | 307 | 0 | 1 | 0 |
| aggregators, 30 to 40 s | 5 | 4 | 11 | 10 | 10 | 0 | 0 | 12 | 39 | 9 | 94 | 291 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 5 | 4 | 10 | 9 | 9 | 0 | 2 | 10 | 42 | 10 | 85 | 279 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 5 | 4 | 10 | 10 | 10 | 0 | 3 | 11 | 39 | 9 | 95 | 272 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 5 | 4 | 11 | 10 | 10 | 0 | 0 | 13 | 38 | 10 | 108 | 275 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 5 | 3 | 10 | 9 | 10 | 0 | 1 | 18 | 35 | 9 | 89 | 248 | 0 | 0 | 0 |
| aggregators, 80 to 90 s | 5 | 3 | 9 | 9 | 9 | 0 | 1 | 17 | 37 | 9 | 89 | 247 | 0 | 0 | 0 |
| aggregators, 90 to 100 s | 3 | 2 | 5 | 5 | 4 | 0 | 1 | 25 | 19 | 36 | 51 | 134 | 0 | 0 | 0 |
| aggregators, 100 to 110 s | 1 | 0 | 1 | 2 | 1 | 0 | 0 | 19 | 2 | 74 | 10 | 20 | 0 | 0 | 0 |
| aggregators, 110 to 120 s | 4 | 3 | 5 | 5 | 5 | 0 | 2 | 12 | 14 | 50 | 58 | 104 | 0 | 0 | 0 |
| aggregators, 120 to 124 s | 1 | 1 | 2 | 2 | 3 | 0 | 0 | 9 | 4 | 78 | 16 | 22 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 10 | 21 | 29 | 22 | 1 | 0 | 0 | 0 | 10 | 171 | 0 | 156 | 168 | 15 |
| servers, 10 to 20 s | 8 | 9 | 21 | 31 | 26 | 1 | 0 | 0 | 0 | 4 | 187 | 0 | 187 | 188 | 18 |
| servers, 20 to 30 s | 8 | 8 | 21 | 30 | 21 | 3 | 0 | 0 | 0 | 9 | 164 | 0 | 168 | 163 | 20 |
| servers, 30 to 40 s | 8 | 8 | 21 | 30 | 19 | 2 | 0 | 0 | 0 | 12 | 155 | 0 | 154 | 155 | 19 |
| servers, 40 to 50 s | 7 | 8 | 20 | 29 | 20 | 2 | 0 | 0 | 0 | 12 | 154 | 0 | 151 | 153 | 20 |
| servers, 50 to 60 s | 7 | 8 | 20 | 28 | 17 | 3 | 0 | 0 | 0 | 17 | 140 | 0 | 140 | 139 | 20 |
| servers, 60 to 70 s | 7 | 8 | 20 | 28 | 15 | 3 | 0 | 0 | 0 | 19 | 132 | 0 | 133 | 132 | 21 |
| servers, 70 to 80 s | 7 | 7 | 19 | 27 | 12 | 5 | 0 | 0 | 0 | 22 | 126 | 0 | 126 | 125 | 21 |
| servers, 80 to 90 s | 7 | 7 | 19 | 27 | 11 | 5 | 0 | 0 | 0 | 24 | 124 | 0 | 122 | 123 | 18 |
| servers, 90 to 100 s | 4 | 4 | 11 | 15 | 6 | 3 | 0 | 0 | 0 | 58 | 66 | 0 | 73 | 66 | 9 |
| servers, 100 to 110 s | 1 | 1 | 2 | 4 | 1 | 1 | 0 | 0 | 0 | 91 | 9 | 0 | 9 | 9 | 1 |
| servers, 110 to 120 s | 3 | 3 | 6 | 9 | 2 | 1 | 0 | 0 | 0 | 75 | 36 | 0 | 33 | 37 | 4 |
| servers, 120 to 124 s | 1 | 1 | 2 | 3 | 0 | 1 | 0 | 0 | 0 | 92 | 5 | 0 | 11 | 5 | 1 |

## faults-restart-before: restart of 250 GB, 137.2 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-before`, scaled from 150 GB, is 54.3 s, and this is **2.53** times that.
The root's plan, transfer and sync took 1.9, 134.9, 0.0 s. For each byte, 1.000 went to or from servers and 0.569 between nodes.
Untimed: 1 s to meet, 10 s to prepare, and 6 s afterwards.
Events: 13 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 14 aggregators | 0.3 | 0.3 | 0.6 | 0.3 |
| transfer: its link has carried all | 16 aggregators | 134.0 | 136.8 | 136.9 | 0.1 |
| transfer: its link has carried all | 19 servers | 135.8 | 135.9 | 135.9 | 0.0 |
| seal: its disk has written all | 16 servers | 117.0 | 129.6 | 133.1 | 3.5 |
| its disk has read all | 19 servers | 135.8 | 135.9 | 135.9 | 0.0 |
| it has returned | 15 aggregators | 137.2 | 137.2 | 137.2 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 263786 | 939 | 45.9 | 639.5 | 1205.9 | 189 | 0.3 to 136.9 |
| `server::ExpectServer` | 87 | 0 | 105.2 | 412.3 | 412.3 | 0 | 2.4 to 101.0 |
| `server::Probe` | 2986 | 0 | 48.2 | 432.9 | 552.5 | 199 | 2.4 to 135.3 |
| `server::Read` | 247716 | 1001 | 41.6 | 432.9 | 671.5 | 6984 | 0.2 to 136.9 |
| `server::Replicate` | 57 | 0 | 37.7 | 53.1 | 53.1 | 0 | 0.2 to 137.2 |
| a task | 453 | 551876 | 5050 | 26610 | 35730 |  | 0.3 to 136.9 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 137 s | 6 | 5 | 8 | 11 | 8 | 0 | 9 | 20 | 15 | 18 | 187 | 69 | 0 | 0 | 0 |
| servers, 0 to 136 s | 5 | 8 | 18 | 11 | 8 | 2 | 0 | 0 | 0 | 48 | 0 | 96 | 96 | 0 | 5 |
| catalogs, 0 to 137 s | 3 | 3 | 2 | 2 | 8 | 0 | 0 | 0 | 0 | 81 | 0 | 0 | 0 | 0 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 15.5, 37.1, 44.7 | 1.08 | 1.01 | 1.52 | 1.56 | 5090 | 16386 | 750 |
| servers | 0.0, 14.3, 15.3 | 0.54 | 0.81 | 1.91 | 0.85 | 5062 | 182 | 272 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 16 | 108 | 347 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m38 | 136.9 | 0.79 | 1.26 | 7 | 50 | 0 | waiting for others |
| aggregator m23 | 136.8 | 1.18 | 0.83 | 2 | 30 | 0 | more work |
| aggregator m37 | 136.6 | 1.17 | 0.87 | 2 | 59 | 0 | more work |
| server m10 | 135.9 | 0.94 | 1.25 | 13 | 25 | 2 | waiting for others |
| server m12 | 135.9 | 0.96 | 0.84 | 4 | 17 | 2 | waiting for others |
| server m19 | 135.9 | 1.00 | 1.14 | 13 | 20 | 2 | waiting for others |

Of the last aggregators: 2 more work, 1 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 121 ms a MB. The slowest are m34 184 (23% stolen), m37 173 (2% stolen), m27 170 (1% stolen).
Requests to the median server take 54 ms a MB. The slowest are m10 123 (13% stolen), m7 123 (10% stolen), m19 123 (13% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 7 | 7 | 5 | 9 | 6 | 0 | 32 | 0 | 12 | 22 | 164 | 1 | 0 | 0 | 0 |
| aggregators, 10 to 20 s | 7 | 7 | 6 | 10 | 7 | 0 | 34 | 0 | 16 | 12 | 190 | 2 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 7 | 7 | 9 | 13 | 8 | 0 | 13 | 9 | 25 | 8 | 241 | 74 | 0 | 0 | 0 |
| aggregators, 30 to 40 s | 6 | 6 | 11 | 13 | 9 | 0 | 0 | 32 | 17 | 7 | 232 | 118 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 6 | 5 | 10 | 13 | 9 | 0 | 0 | 32 | 17 | 8 | 228 | 117 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 6 | 5 | 10 | 13 | 8 | 0 | 0 | 32 | 17 | 9 | 228 | 117 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 5 | 5 | 9 | 11 | 9 | 0 | 0 | 33 | 15 | 12 | 203 | 103 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 2 | 2 | 3 | 4 | 7 | 0 | 0 | 23 | 5 | 54 | 58 | 30 | 0 | 0 | 0 |
| aggregators, 80 to 90 s | 4 | 3 | 4 | 6 | 6 | 0 | 10 | 12 | 8 | 47 | 102 | 26 | 0 | 0 | 0 |
| aggregators, 90 to 100 s | 8 | 7 | 6 | 10 | 7 | 0 | 32 | 0 | 15 | 15 | 186 | 4 | 0 | 0 | 0 |
| aggregators, 100 to 110 s | 7 | 6 | 10 | 13 | 9 | 0 | 1 | 16 | 27 | 10 | 238 | 102 | 0 | 0 | 0 |
| aggregators, 110 to 120 s | 5 | 5 | 9 | 12 | 11 | 0 | 0 | 31 | 15 | 12 | 194 | 99 | 0 | 0 | 0 |
| aggregators, 120 to 130 s | 5 | 5 | 9 | 11 | 10 | 0 | 0 | 35 | 14 | 11 | 190 | 97 | 0 | 0 | 0 |
| aggregators, 130 to 137 s | 4 | 3 | 6 | 8 | 6 | 0 | 0 | 23 | 11 | 39 | 139 | 70 | 0 | 0 | 0 |
| servers, 0 to 10 s | 6 | 11 | 25 | 12 | 20 | 1 | 0 | 0 | 0 | 25 | 0 | 131 | 131 | 1 | 7 |
| servers, 10 to 20 s | 7 | 13 | 29 | 14 | 24 | 1 | 0 | 0 | 0 | 12 | 0 | 151 | 151 | 2 | 9 |
| servers, 20 to 30 s | 7 | 11 | 25 | 13 | 15 | 2 | 0 | 0 | 0 | 27 | 0 | 135 | 135 | 0 | 7 |
| servers, 30 to 40 s | 5 | 8 | 18 | 12 | 2 | 3 | 0 | 0 | 0 | 53 | 0 | 94 | 94 | 0 | 4 |
| servers, 40 to 50 s | 5 | 7 | 18 | 12 | 2 | 3 | 0 | 0 | 0 | 54 | 0 | 92 | 91 | 0 | 4 |
| servers, 50 to 60 s | 5 | 7 | 18 | 12 | 2 | 3 | 0 | 0 | 0 | 53 | 0 | 91 | 91 | 0 | 4 |
| servers, 60 to 70 s | 5 | 7 | 16 | 11 | 2 | 2 | 0 | 0 | 0 | 58 | 0 | 82 | 81 | 0 | 4 |
| servers, 70 to 80 s | 1 | 2 | 5 | 4 | 1 | 1 | 0 | 0 | 0 | 86 | 0 | 23 | 23 | 0 | 1 |
| servers, 80 to 90 s | 3 | 5 | 12 | 7 | 7 | 1 | 0 | 0 | 0 | 65 | 0 | 61 | 61 | 0 | 3 |
| servers, 90 to 100 s | 7 | 12 | 28 | 13 | 19 | 2 | 0 | 0 | 0 | 19 | 0 | 147 | 147 | 0 | 8 |
| servers, 100 to 110 s | 6 | 9 | 21 | 12 | 8 | 2 | 0 | 0 | 0 | 40 | 0 | 111 | 111 | 0 | 6 |
| servers, 110 to 120 s | 4 | 6 | 15 | 10 | 4 | 2 | 0 | 0 | 0 | 59 | 0 | 78 | 78 | 0 | 4 |
| servers, 120 to 130 s | 4 | 6 | 15 | 10 | 3 | 2 | 0 | 0 | 0 | 59 | 0 | 77 | 76 | 0 | 4 |
| servers, 130 to 137 s | 3 | 4 | 11 | 8 | 3 | 2 | 0 | 0 | 0 | 69 | 0 | 56 | 56 | 0 | 3 |

## bare-before: bare of 150 GB, 32.6 s

Records of 16 nodes, 20 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 5 s to meet, 7 s to prepare, and 1 s afterwards.
Events: 1 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 16 nodes | 31.1 | 32.2 | 32.5 | 0.3 |
| transfer: its link has carried all | 20 servers | 32.0 | 32.1 | 32.1 | 0.0 |
| seal: its disk has written all | 20 servers | 32.0 | 32.1 | 32.1 | 0.0 |
| it has returned | 16 nodes | 31.3 | 32.5 | 32.6 | 0.1 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 32 s | 0 | 4 | 11 | 6 | 7 | 0 | 0 | 0 | 0 | 72 | 0 | 327 | 0 | 0 | 0 |
| servers, 0 to 32 s | 0 | 9 | 23 | 35 | 29 | 0 | 0 | 0 | 0 | 3 | 262 | 0 | 0 | 262 | 22 |
| catalogs, 0 to 33 s | 3 | 3 | 2 | 2 | 9 | 0 | 0 | 0 | 0 | 81 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 10.5, 10.5, 10.6 | 0.01 | 0.64 | 1.63 | 1.01 | 6360 | 2423 | 247 |
| servers | 6.4, 8.5, 10.9 | 0.02 | 0.33 | 0.89 | 1.11 | 46 | 211 | 266 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 5 | 108 | 313 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m25 | 32.5 | 1.00 | 1.82 | 23 | 57 | 0 | waiting for others |
| node m38 | 32.2 | 1.00 | 1.05 | 3 | 29 | 0 | waiting for others |
| node m31 | 32.0 | 1.00 | 1.36 | 3 | 35 | 0 | waiting for others |
| server m21 | 32.1 | 0.80 | 1.26 | 28 | 84 | 11 | a slower machine |
| server m10 | 32.1 | 0.83 | 1.20 | 30 | 81 | 55 | a slower machine |
| server m14 | 32.1 | 0.76 | 1.32 | 28 | 78 | 11 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 2 a slower machine, 1 waiting for others.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 0 | 4 | 11 | 6 | 7 | 0 | 0 | 0 | 0 | 71 | 0 | 336 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 0 | 4 | 11 | 6 | 5 | 0 | 0 | 0 | 0 | 73 | 0 | 327 | 0 | 0 | 0 |
| nodes, 20 to 30 s | 0 | 4 | 11 | 6 | 8 | 0 | 0 | 0 | 0 | 71 | 0 | 340 | 0 | 0 | 0 |
| nodes, 30 to 33 s | 0 | 2 | 6 | 4 | 6 | 0 | 0 | 0 | 0 | 82 | 0 | 192 | 0 | 0 | 0 |
| servers, 0 to 10 s | 0 | 9 | 23 | 35 | 30 | 0 | 0 | 0 | 0 | 3 | 267 | 0 | 0 | 267 | 20 |
| servers, 10 to 20 s | 0 | 9 | 24 | 36 | 30 | 0 | 0 | 0 | 0 | 1 | 261 | 0 | 0 | 262 | 18 |
| servers, 20 to 30 s | 0 | 9 | 24 | 36 | 30 | 0 | 0 | 0 | 0 | 1 | 272 | 0 | 0 | 272 | 27 |
| servers, 30 to 33 s | 0 | 6 | 18 | 27 | 16 | 4 | 0 | 0 | 0 | 30 | 160 | 0 | 0 | 164 | 27 |

## in-job-before: save of 250 GB, 82.4 s

Records of 16 nodes, 20 servers, 3 catalogs.
The limit by `bare-before`, scaled from 150 GB, is 54.3 s, and this is **1.52** times that.
The root's plan, transfer and sync took 0.2, 81.8, 0.3 s. For each byte, 1.142 went to or from servers and 0.000 between nodes.
Untimed: 1 s to meet, 15 s to prepare, and 3 s afterwards.
Events: 2 `reclaim`, 1 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 nodes | 0.3 | 0.4 | 0.4 | 0.0 |
| transfer: its link has carried all | 16 nodes | 78.0 | 80.2 | 81.9 | 1.8 |
| transfer: its link has carried all | 20 servers | 80.1 | 80.3 | 80.4 | 0.1 |
| seal: its disk has written all | 20 servers | 80.3 | 80.5 | 80.7 | 0.2 |
| read-back: its disk has read all | 20 servers | 81.9 | 82.1 | 82.1 | 0.1 |
| commit: its ranks have returned | 15 nodes | 82.4 | 82.4 | 82.4 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 20 | 0 | 7.2 | 19.1 | 19.1 | 0 | 82.3 to 82.3 |
| `server::ExpectServer` | 1029 | 0 | 21.0 | 229.6 | 307.6 | 0 | 0.3 to 74.0 |
| `server::Probe` | 5557 | 0 | 82.4 | 777.4 | 1148.5 | 815 | 1.3 to 80.8 |
| `server::ReadBack` | 20 | 0 | 41.6 | 74.7 | 74.7 | 0 | 82.2 to 82.3 |
| `server::Replicate` | 40 | 0 | 31.1 | 45.9 | 45.9 | 0 | 0.1 to 82.4 |
| `server::Seal` | 20 | 0 | 82.4 | 171.3 | 171.3 | 0 | 82.0 to 82.2 |
| `server::TimeWrites` | 20 | 0 | 2.3 | 3.8 | 3.8 | 0 | 82.0 to 82.0 |
| `server::Write` | 275542 | 1036 | 293.0 | 1041.7 | 2632.4 | 3882 | 0.3 to 82.0 |
| a task | 264 | 946970 | 18690 | 35220 | 37520 |  | 0.2 to 82.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 80 s | 4 | 3 | 7 | 4 | 7 | 0 | 71 | 0 | 0 | 3 | 0 | 226 | 0 | 0 | 0 |
| servers, 0 to 80 s | 8 | 9 | 20 | 30 | 23 | 3 | 0 | 0 | 0 | 7 | 178 | 0 | 174 | 176 | 23 |
| catalogs, 0 to 82 s | 3 | 3 | 3 | 3 | 10 | 1 | 0 | 0 | 0 | 78 | 0 | 0 | 0 | 0 | 4 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 17.9, 18.1, 18.5 | 1.00 | 0.65 | 1.53 | 1.60 | 11921 | 16306 | 736 |
| servers | 11.1, 14.8, 15.6 | 0.43 | 0.49 | 1.15 | 1.30 | 192 | 257 | 304 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 41 | 109 | 362 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m31 | 81.9 | 1.00 | 1.77 | 12 | 70 | 0 | waiting for others |
| node m34 | 80.2 | 0.99 | 2.33 | 30 | 63 | 0 | waiting for others |
| node m25 | 79.4 | 1.01 | 2.02 | 21 | 61 | 0 | waiting for others |
| server m17 | 80.4 | 0.83 | 1.17 | 23 | 39 | 7 | waiting for others |
| server m14 | 80.3 | 0.84 | 1.22 | 25 | 51 | 22 | waiting for others |
| server m8 | 80.3 | 0.75 | 1.38 | 26 | 49 | 24 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median server take 344 ms a MB. The slowest are m8 486 (25% stolen), m14 465 (24% stolen), m10 419 (25% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 4 | 4 | 7 | 5 | 7 | 0 | 72 | 0 | 0 | 2 | 0 | 211 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 5 | 3 | 7 | 5 | 7 | 0 | 74 | 0 | 0 | 0 | 0 | 238 | 0 | 0 | 0 |
| nodes, 20 to 30 s | 5 | 3 | 7 | 5 | 7 | 0 | 73 | 0 | 0 | 0 | 0 | 243 | 0 | 0 | 0 |
| nodes, 30 to 40 s | 5 | 3 | 7 | 5 | 8 | 0 | 72 | 0 | 0 | 0 | 0 | 237 | 0 | 0 | 0 |
| nodes, 40 to 50 s | 4 | 3 | 6 | 4 | 7 | 0 | 75 | 0 | 0 | 0 | 0 | 214 | 0 | 0 | 0 |
| nodes, 50 to 60 s | 5 | 3 | 7 | 4 | 8 | 0 | 74 | 0 | 0 | 0 | 0 | 226 | 0 | 0 | 0 |
| nodes, 60 to 70 s | 5 | 3 | 7 | 4 | 6 | 0 | 75 | 0 | 0 | 0 | 0 | 233 | 0 | 0 | 0 |
| nodes, 70 to 80 s | 5 | 3 | 6 | 4 | 6 | 0 | 57 | 0 | 0 | 19 | 0 | 209 | 0 | 0 | 0 |
| nodes, 80 to 82 s | 1 | 1 | 1 | 1 | 3 | 0 | 2 | 0 | 0 | 91 | 0 | 17 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 9 | 20 | 29 | 23 | 1 | 0 | 0 | 0 | 9 | 167 | 0 | 135 | 160 | 17 |
| servers, 10 to 20 s | 8 | 9 | 21 | 31 | 25 | 1 | 0 | 0 | 0 | 5 | 188 | 0 | 188 | 188 | 19 |
| servers, 20 to 30 s | 8 | 9 | 21 | 31 | 25 | 1 | 0 | 0 | 0 | 4 | 190 | 0 | 180 | 187 | 18 |
| servers, 30 to 40 s | 8 | 9 | 21 | 31 | 24 | 2 | 0 | 0 | 0 | 5 | 186 | 0 | 179 | 183 | 20 |
| servers, 40 to 50 s | 7 | 8 | 20 | 29 | 22 | 6 | 0 | 0 | 0 | 8 | 170 | 0 | 171 | 169 | 25 |
| servers, 50 to 60 s | 8 | 8 | 20 | 30 | 23 | 4 | 0 | 0 | 0 | 6 | 179 | 0 | 175 | 178 | 27 |
| servers, 60 to 70 s | 8 | 9 | 21 | 31 | 24 | 4 | 0 | 0 | 0 | 5 | 183 | 0 | 179 | 183 | 28 |
| servers, 70 to 80 s | 8 | 8 | 20 | 28 | 20 | 4 | 0 | 0 | 0 | 12 | 165 | 0 | 188 | 166 | 26 |
| servers, 80 to 82 s | 3 | 4 | 4 | 6 | 2 | 4 | 0 | 0 | 0 | 77 | 14 | 0 | 69 | 16 | 7 |

## in-job-restart-before: restart of 250 GB, 89.3 s

Records of 16 nodes, 20 servers, 3 catalogs.
The limit by `bare-before`, scaled from 150 GB, is 54.3 s, and this is **1.64** times that.
The root's plan, transfer and sync took 1.6, 87.4, 0.0 s. For each byte, 1.000 went to or from servers and 0.020 between nodes.
Untimed: 1 s to meet, 10 s to prepare, and 6 s afterwards.
Events: 6 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 nodes | 0.3 | 0.3 | 0.3 | 0.0 |
| transfer: its link has carried all | 16 nodes | 84.0 | 88.8 | 88.9 | 0.0 |
| transfer: its link has carried all | 20 servers | 84.2 | 84.4 | 85.2 | 0.8 |
| its disk has read all | 20 servers | 84.2 | 84.4 | 85.1 | 0.7 |
| it has returned | 16 nodes | 89.3 | 89.3 | 89.3 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 27844 | 191 | 4.9 | 339.2 | 899.9 | 31 | 0.3 to 89.1 |
| `post::Relay` | 17205 | 0 | 8.3 | 148.0 | 740.3 | 0 | 0.3 to 86.0 |
| `server::ExpectServer` | 1003 | 0 | 48.2 | 392.6 | 777.4 | 0 | 0.2 to 81.3 |
| `server::Probe` | 12451 | 0 | 110.4 | 705.1 | 1205.9 | 1925 | 2.8 to 88.8 |
| `server::Read` | 266169 | 940 | 179.9 | 992.1 | 1539.1 | 24338 | 0.1 to 88.6 |
| `server::Replicate` | 60 | 0 | 34.2 | 53.1 | 53.1 | 0 | 0.1 to 89.3 |
| a task | 467 | 535332 | 11240 | 22630 | 22880 |  | 0.2 to 89.1 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 89 s | 4 | 3 | 6 | 11 | 10 | 0 | 56 | 1 | 3 | 6 | 189 | 4 | 0 | 0 | 0 |
| servers, 0 to 84 s | 8 | 11 | 29 | 14 | 28 | 1 | 0 | 0 | 0 | 8 | 0 | 157 | 157 | 0 | 10 |
| catalogs, 0 to 89 s | 3 | 2 | 2 | 2 | 7 | 0 | 0 | 0 | 0 | 83 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 16.5, 17.0, 17.9 | 1.13 | 0.79 | 1.67 | 2.49 | 412 | 16436 | 706 |
| servers | 9.6, 13.4, 15.6 | 0.52 | 0.72 | 1.86 | 1.77 | 3644 | 270 | 318 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 23 | 110 | 365 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m34 | 88.9 | 0.99 | 2.12 | 31 | 54 | 0 | waiting for others |
| node m23 | 88.8 | 1.04 | 0.96 | 3 | 9 | 0 | waiting for others |
| node m38 | 88.2 | 1.02 | 0.99 | 4 | 23 | 0 | waiting for others |
| server m3 | 85.2 | 0.83 | 1.21 | 31 | 47 | 3 | waiting for others |
| server m13 | 84.4 | 0.89 | 1.18 | 35 | 80 | 6 | a slower machine |
| server m16 | 84.4 | 1.03 | 1.05 | 31 | 78 | 7 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 2 waiting for others, 1 a slower machine.
Requests to the median node take 42 ms a MB. The slowest are m34 200 (31% stolen), m25 134 (24% stolen), m36 132 (20% stolen).
Requests to the median server take 224 ms a MB. The slowest are m13 739 (34% stolen), m3 698 (30% stolen), m19 539 (34% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 4 | 4 | 6 | 11 | 7 | 0 | 53 | 0 | 2 | 13 | 169 | 2 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 5 | 3 | 7 | 12 | 8 | 0 | 64 | 0 | 2 | 0 | 202 | 1 | 0 | 0 | 0 |
| nodes, 20 to 30 s | 5 | 3 | 7 | 12 | 10 | 0 | 62 | 0 | 2 | 0 | 199 | 1 | 0 | 0 | 0 |
| nodes, 30 to 40 s | 5 | 3 | 7 | 12 | 12 | 0 | 59 | 0 | 2 | 0 | 204 | 1 | 0 | 0 | 0 |
| nodes, 40 to 50 s | 4 | 3 | 7 | 12 | 13 | 0 | 58 | 0 | 2 | 0 | 205 | 1 | 0 | 0 | 0 |
| nodes, 50 to 60 s | 4 | 3 | 7 | 12 | 9 | 0 | 64 | 0 | 2 | 0 | 200 | 1 | 0 | 0 | 0 |
| nodes, 60 to 70 s | 4 | 3 | 7 | 12 | 11 | 0 | 61 | 0 | 2 | 0 | 203 | 1 | 0 | 0 | 0 |
| nodes, 70 to 80 s | 5 | 3 | 7 | 12 | 11 | 0 | 60 | 0 | 2 | 0 | 204 | 1 | 0 | 0 | 0 |
| nodes, 80 to 89 s | 3 | 2 | 4 | 7 | 5 | 0 | 16 | 6 | 10 | 48 | 105 | 25 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 9 | 25 | 13 | 25 | 1 | 0 | 0 | 0 | 20 | 0 | 133 | 134 | 0 | 8 |
| servers, 10 to 20 s | 8 | 12 | 30 | 15 | 27 | 1 | 0 | 0 | 0 | 7 | 0 | 161 | 161 | 0 | 9 |
| servers, 20 to 30 s | 8 | 12 | 30 | 14 | 27 | 1 | 0 | 0 | 0 | 8 | 0 | 159 | 159 | 0 | 9 |
| servers, 30 to 40 s | 8 | 12 | 30 | 15 | 30 | 1 | 0 | 0 | 0 | 4 | 0 | 163 | 164 | 0 | 11 |
| servers, 40 to 50 s | 9 | 12 | 30 | 15 | 30 | 1 | 0 | 0 | 0 | 3 | 0 | 163 | 164 | 0 | 11 |
| servers, 50 to 60 s | 8 | 12 | 30 | 15 | 28 | 2 | 0 | 0 | 0 | 6 | 0 | 159 | 159 | 0 | 11 |
| servers, 60 to 70 s | 8 | 12 | 30 | 15 | 29 | 1 | 0 | 0 | 0 | 5 | 0 | 162 | 162 | 0 | 10 |
| servers, 70 to 80 s | 8 | 12 | 30 | 14 | 28 | 1 | 0 | 0 | 0 | 6 | 0 | 163 | 163 | 0 | 10 |
| servers, 80 to 89 s | 4 | 5 | 12 | 7 | 10 | 1 | 0 | 0 | 0 | 62 | 0 | 64 | 63 | 0 | 4 |

## faults-mid: save of 250 GB, 200.3 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-mid`, scaled from 150 GB, is 77.6 s, and this is **2.58** times that.
The root's plan, transfer and sync took 0.2, 146.1, 53.7 s. For each byte, 1.318 went to or from servers and 0.610 between nodes.
Untimed: 4 s to meet, 20 s to prepare, and 4 s afterwards.
Events: 13 `revocation`, 3 `reclaim`, 2 `rebuild`, 1 `maintenance_owner`, 1 `degraded`, 1 `repair`, 1 `late_entry`.
lose-server on m13 after 40.7 s.
kill-aggregator on m27 after 15.7 s.
pause-aggregator on m34 after 23.7 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 aggregators | 0.5 | 0.6 | 0.8 | 0.2 |
| transfer: its link has carried all | 16 aggregators | 111.4 | 145.8 | 145.9 | 0.1 |
| transfer: its link has carried all | 20 servers | 138.9 | 139.4 | 140.8 | 1.5 |
| seal: its disk has written all | 20 servers | 195.9 | 198.2 | 199.9 | 1.6 |
| read-back: its disk has read all | 20 servers | 196.3 | 198.7 | 200.0 | 1.3 |
| commit: its ranks have returned | 16 aggregators | 200.3 | 200.3 | 200.3 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 18 | 0 | 12.3 | 21.0 | 21.0 | 0 | 200.2 to 200.2 |
| `server::Delete` | 151 | 0 | 5.1 | 229.6 | 241.0 | 0 | 15.9 to 134.6 |
| `server::ExpectServer` | 424 | 0 | 16.5 | 229.6 | 339.2 | 0 | 0.5 to 156.7 |
| `server::Fence` | 192 | 0 | 2.5 | 148.0 | 155.4 | 0 | 15.8 to 199.5 |
| `server::Inventory` | 173 | 0 | 3.3 | 148.0 | 163.1 | 0 | 15.9 to 134.6 |
| `server::MeasureRoom` | 893 | 0 | 2.5 | 121.7 | 253.1 | 0 | 50.3 to 145.7 |
| `server::Probe` | 7062 | 0 | 34.2 | 552.5 | 1539.1 | 872 | 1.5 to 200.2 |
| `server::Read` | 23541 | 977 | 34.2 | 392.6 | 992.1 | 944 | 148.9 to 199.4 |
| `server::ReadBack` | 18 | 0 | 55.8 | 95.4 | 95.4 | 0 | 200.1 to 200.2 |
| `server::Replicate` | 39 | 0 | 22.1 | 37.7 | 37.7 | 0 | 0.3 to 200.3 |
| `server::Seal` | 20 | 0 | 90.8 | 3047.4 | 3047.4 | 0 | 146.5 to 200.1 |
| `server::SealOwn` | 5114 | 0 | 4.0 | 777.4 | 1964.4 | 1 | 150.0 to 200.1 |
| `server::TimeWrites` | 19 | 0 | 2.5 | 3.0 | 3.0 | 0 | 146.5 to 146.5 |
| `server::Write` | 300747 | 1028 | 74.7 | 1696.9 | 4083.8 | 1779 | 0.5 to 200.0 |
| `share::Pull` | 18937 | 8173 | 28.2 | 6652.0 | 10835.5 | 46 | 0.4 to 200.0 |
| a task | 734 | 340599 | 4190 | 38930 | 77310 |  | 0.4 to 200.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 146 s | 3 | 3 | 6 | 5 | 6 | 0 | 5 | 18 | 24 | 29 | 53 | 177 | 0 | 0 | 0 |
| servers, 0 to 139 s | 5 | 5 | 13 | 19 | 12 | 2 | 0 | 0 | 0 | 44 | 103 | 0 | 102 | 102 | 12 |
| catalogs, 0 to 200 s | 3 | 2 | 2 | 2 | 2 | 0 | 0 | 0 | 0 | 87 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 20.0, 41.2, 52.8 | 0.78 | 0.61 | 1.41 | 1.56 | 7314 | 16275 | 649 |
| servers | 8.3, 17.2, 17.3 | 0.51 | 0.56 | 1.34 | 1.09 | 480 | 233 | 296 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 211 | 107 | 363 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m36 | 145.9 | 0.55 | 6.79 | 56 | 62 | 0 | waiting for others |
| aggregator m23 | 145.8 | 1.31 | 0.98 | 3 | 7 | 0 | more work |
| aggregator m24 | 136.4 | 1.00 | 1.07 | 3 | 3 | 0 | waiting for others |
| server m11 | 140.8 | 0.71 | 1.80 | 23 | 20 | 3 | waiting for others |
| server m7 | 140.3 | 0.85 | 1.29 | 13 | 8 | 0 | waiting for others |
| server m21 | 139.4 | 0.91 | 1.21 | 14 | 6 | 0 | waiting for others |

Of the last aggregators: 2 waiting for others, 1 more work.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 18 ms a MB. The slowest are m36 300 (52% stolen), m28 72 (12% stolen), m34 43 (2% stolen).
Requests to the median server take 101 ms a MB. The slowest are m11 678 (23% stolen), m7 133 (11% stolen), m21 130 (12% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 5 | 6 | 9 | 6 | 7 | 0 | 38 | 0 | 26 | 4 | 44 | 264 | 0 | 1 | 0 |
| aggregators, 10 to 20 s | 6 | 4 | 11 | 8 | 9 | 0 | 13 | 4 | 43 | 2 | 81 | 329 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 6 | 5 | 11 | 9 | 8 | 0 | 3 | 5 | 44 | 8 | 94 | 331 | 0 | 2 | 0 |
| aggregators, 30 to 40 s | 6 | 4 | 11 | 8 | 7 | 0 | 3 | 3 | 46 | 11 | 90 | 325 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 6 | 4 | 10 | 8 | 7 | 0 | 7 | 2 | 44 | 11 | 94 | 308 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 5 | 4 | 10 | 8 | 9 | 0 | 6 | 3 | 43 | 11 | 92 | 284 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 5 | 4 | 11 | 9 | 7 | 0 | 2 | 7 | 44 | 11 | 103 | 304 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 5 | 3 | 10 | 8 | 7 | 0 | 1 | 23 | 34 | 10 | 90 | 240 | 0 | 0 | 0 |
| aggregators, 80 to 90 s | 2 | 2 | 5 | 5 | 6 | 0 | 2 | 45 | 22 | 11 | 48 | 110 | 0 | 0 | 0 |
| aggregators, 90 to 100 s | 1 | 1 | 2 | 3 | 5 | 0 | 0 | 56 | 4 | 29 | 17 | 38 | 0 | 0 | 0 |
| aggregators, 100 to 110 s | 0 | 0 | 1 | 1 | 4 | 0 | 0 | 37 | 1 | 55 | 6 | 14 | 0 | 0 | 0 |
| aggregators, 110 to 120 s | 0 | 0 | 1 | 1 | 4 | 0 | 0 | 32 | 1 | 60 | 5 | 12 | 0 | 0 | 0 |
| aggregators, 120 to 130 s | 0 | 0 | 1 | 1 | 4 | 0 | 0 | 29 | 1 | 63 | 5 | 12 | 0 | 0 | 0 |
| aggregators, 130 to 140 s | 0 | 0 | 1 | 1 | 4 | 0 | 0 | 13 | 1 | 80 | 5 | 11 | 0 | 0 | 0 |
| aggregators, 140 to 150 s | 1 | 1 | 1 | 2 | 3 | 0 | 6 | 3 | 1 | 83 | 21 | 7 | 0 | 0 | 0 |
| aggregators, 150 to 160 s | 2 | 2 | 4 | 6 | 6 | 0 | 63 | 0 | 2 | 14 | 122 | 23 | 0 | 0 | 0 |
| aggregators, 160 to 170 s | 2 | 2 | 2 | 3 | 5 | 0 | 64 | 0 | 10 | 12 | 25 | 51 | 0 | 0 | 0 |
| aggregators, 170 to 180 s | 3 | 2 | 3 | 3 | 8 | 0 | 54 | 0 | 16 | 11 | 36 | 65 | 0 | 0 | 0 |
| aggregators, 180 to 190 s | 2 | 2 | 2 | 3 | 6 | 0 | 63 | 0 | 11 | 11 | 22 | 53 | 0 | 0 | 0 |
| aggregators, 190 to 200 s | 2 | 2 | 3 | 3 | 6 | 0 | 53 | 1 | 14 | 17 | 29 | 57 | 0 | 0 | 0 |
| aggregators, 200 to 200 s | 1 | 1 | 0 | 1 | 1 | 0 | 1 | 0 | 0 | 96 | 0 | 1 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 10 | 20 | 29 | 21 | 1 | 0 | 0 | 0 | 12 | 175 | 0 | 160 | 173 | 14 |
| servers, 10 to 20 s | 8 | 9 | 21 | 31 | 25 | 1 | 0 | 0 | 0 | 4 | 197 | 0 | 194 | 196 | 20 |
| servers, 20 to 30 s | 8 | 9 | 21 | 31 | 24 | 1 | 0 | 0 | 0 | 5 | 188 | 0 | 186 | 188 | 23 |
| servers, 30 to 40 s | 8 | 9 | 21 | 30 | 23 | 3 | 0 | 0 | 0 | 5 | 186 | 0 | 184 | 185 | 25 |
| servers, 40 to 50 s | 8 | 8 | 20 | 29 | 20 | 3 | 0 | 0 | 0 | 11 | 170 | 0 | 170 | 168 | 23 |
| servers, 50 to 60 s | 7 | 8 | 20 | 28 | 17 | 4 | 0 | 0 | 0 | 17 | 152 | 0 | 152 | 152 | 20 |
| servers, 60 to 70 s | 8 | 8 | 20 | 29 | 19 | 2 | 0 | 0 | 0 | 15 | 158 | 0 | 155 | 157 | 19 |
| servers, 70 to 80 s | 6 | 7 | 18 | 26 | 8 | 4 | 0 | 0 | 0 | 32 | 118 | 0 | 125 | 118 | 15 |
| servers, 80 to 90 s | 3 | 3 | 9 | 13 | 2 | 6 | 0 | 0 | 0 | 64 | 49 | 0 | 55 | 49 | 9 |
| servers, 90 to 100 s | 1 | 1 | 4 | 6 | 1 | 1 | 0 | 0 | 0 | 85 | 17 | 0 | 17 | 20 | 3 |
| servers, 100 to 110 s | 1 | 1 | 2 | 3 | 1 | 1 | 0 | 0 | 0 | 92 | 6 | 0 | 6 | 6 | 1 |
| servers, 110 to 120 s | 1 | 0 | 2 | 3 | 1 | 1 | 0 | 0 | 0 | 93 | 5 | 0 | 5 | 5 | 1 |
| servers, 120 to 130 s | 1 | 1 | 1 | 3 | 1 | 1 | 0 | 0 | 0 | 93 | 5 | 0 | 5 | 5 | 1 |
| servers, 130 to 140 s | 1 | 0 | 1 | 3 | 1 | 0 | 0 | 0 | 0 | 93 | 4 | 0 | 5 | 5 | 1 |
| servers, 140 to 150 s | 2 | 2 | 4 | 4 | 2 | 2 | 0 | 0 | 0 | 85 | 4 | 15 | 18 | 4 | 3 |
| servers, 150 to 160 s | 6 | 9 | 20 | 12 | 8 | 2 | 0 | 0 | 0 | 43 | 15 | 94 | 108 | 14 | 6 |
| servers, 160 to 170 s | 2 | 2 | 5 | 8 | 2 | 1 | 0 | 0 | 0 | 80 | 26 | 5 | 30 | 26 | 3 |
| servers, 170 to 180 s | 2 | 2 | 5 | 8 | 2 | 2 | 0 | 0 | 0 | 78 | 28 | 5 | 33 | 28 | 4 |
| servers, 180 to 190 s | 2 | 2 | 4 | 7 | 2 | 1 | 0 | 0 | 0 | 82 | 25 | 0 | 25 | 25 | 4 |
| servers, 190 to 200 s | 2 | 2 | 4 | 6 | 2 | 2 | 0 | 0 | 0 | 82 | 22 | 0 | 24 | 24 | 4 |
| servers, 200 to 200 s | 6 | 7 | 1 | 2 | 1 | 1 | 0 | 0 | 0 | 83 | 1 | 0 | 12 | 1 | 6 |

## faults-restart-mid: restart of 250 GB, 149.5 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-mid`, scaled from 150 GB, is 77.6 s, and this is **1.93** times that.
The root's plan, transfer and sync took 0.2, 148.9, 0.0 s. For each byte, 1.001 went to or from servers and 0.627 between nodes.
Untimed: 1 s to meet, 11 s to prepare, and 5 s afterwards.
Events: 11 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 14 aggregators | 0.5 | 0.5 | 0.5 | 0.0 |
| transfer: its link has carried all | 16 aggregators | 123.6 | 148.6 | 148.8 | 0.2 |
| transfer: its link has carried all | 18 servers | 143.8 | 143.9 | 143.9 | 0.0 |
| seal: its disk has written all | 14 servers | 122.1 | 146.7 | 148.6 | 1.9 |
| its disk has read all | 18 servers | 143.8 | 144.0 | 144.0 | 0.1 |
| it has returned | 16 aggregators | 149.5 | 149.5 | 149.5 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 270625 | 937 | 37.7 | 1093.8 | 4963.8 | 83 | 0.5 to 149.3 |
| `server::ExpectServer` | 36 | 0 | 95.4 | 307.6 | 307.6 | 0 | 2.5 to 40.3 |
| `server::Probe` | 2515 | 0 | 22.1 | 356.1 | 580.1 | 86 | 2.5 to 146.2 |
| `server::Read` | 252155 | 1007 | 36.0 | 323.0 | 992.1 | 5591 | 0.2 to 148.8 |
| `server::Replicate` | 57 | 0 | 22.1 | 41.6 | 41.6 | 0 | 0.2 to 149.5 |
| a task | 546 | 457875 | 2460 | 50830 | 80050 |  | 0.4 to 149.3 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 149 s | 5 | 5 | 7 | 8 | 8 | 0 | 2 | 19 | 22 | 24 | 172 | 65 | 0 | 0 | 0 |
| servers, 0 to 144 s | 5 | 8 | 17 | 9 | 6 | 2 | 0 | 0 | 0 | 52 | 0 | 90 | 90 | 0 | 5 |
| catalogs, 0 to 149 s | 3 | 2 | 2 | 2 | 2 | 0 | 0 | 0 | 0 | 90 | 0 | 0 | 0 | 0 | 1 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 15.5, 38.5, 48.8 | 1.05 | 0.96 | 1.42 | 1.73 | 6194 | 16365 | 749 |
| servers | 0.0, 14.5, 15.6 | 0.54 | 0.86 | 1.92 | 0.72 | 5832 | 245 | 295 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 33 | 112 | 370 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m36 | 148.8 | 0.58 | 4.55 | 63 | 85 | 0 | a slower machine |
| aggregator m30 | 148.6 | 1.20 | 0.89 | 6 | 11 | 0 | more work |
| aggregator m32 | 145.6 | 1.20 | 0.86 | 3 | 6 | 0 | more work |
| server m18 | 143.9 | 0.98 | 1.14 | 10 | 6 | 0 | waiting for others |
| server m5 | 143.9 | 0.99 | 0.93 | 3 | 6 | 0 | waiting for others |
| server m6 | 143.9 | 1.04 | 0.83 | 2 | 5 | 0 | waiting for others |

Of the last aggregators: 2 more work, 1 a slower machine.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 69 ms a MB. The slowest are m36 622 (63% stolen), m25 107 (9% stolen), m23 95 (2% stolen).
Requests to the median server take 45 ms a MB. The slowest are m10 135 (22% stolen), m11 114 (26% stolen), m18 75 (9% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 7 | 7 | 8 | 11 | 12 | 0 | 4 | 2 | 28 | 21 | 206 | 71 | 0 | 0 | 0 |
| aggregators, 10 to 20 s | 7 | 7 | 10 | 12 | 11 | 0 | 5 | 4 | 35 | 9 | 249 | 81 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 7 | 7 | 10 | 12 | 11 | 0 | 3 | 5 | 37 | 7 | 254 | 94 | 0 | 0 | 0 |
| aggregators, 30 to 40 s | 7 | 7 | 9 | 12 | 9 | 0 | 7 | 3 | 35 | 11 | 246 | 82 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 7 | 6 | 9 | 12 | 10 | 0 | 2 | 9 | 33 | 11 | 245 | 89 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 7 | 6 | 10 | 12 | 9 | 0 | 1 | 20 | 26 | 10 | 243 | 98 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 7 | 6 | 10 | 12 | 10 | 0 | 1 | 13 | 32 | 9 | 252 | 103 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 7 | 6 | 10 | 12 | 8 | 0 | 2 | 10 | 33 | 10 | 253 | 98 | 0 | 0 | 0 |
| aggregators, 80 to 90 s | 7 | 6 | 10 | 12 | 8 | 0 | 4 | 10 | 33 | 10 | 249 | 93 | 0 | 0 | 0 |
| aggregators, 90 to 100 s | 6 | 5 | 9 | 10 | 8 | 0 | 1 | 27 | 23 | 11 | 216 | 95 | 0 | 0 | 0 |
| aggregators, 100 to 110 s | 2 | 2 | 3 | 4 | 6 | 0 | 1 | 41 | 7 | 33 | 72 | 26 | 0 | 0 | 0 |
| aggregators, 110 to 120 s | 1 | 1 | 1 | 2 | 6 | 0 | 0 | 50 | 3 | 35 | 26 | 10 | 0 | 0 | 0 |
| aggregators, 120 to 130 s | 1 | 1 | 1 | 1 | 6 | 0 | 0 | 49 | 2 | 39 | 18 | 9 | 0 | 0 | 0 |
| aggregators, 130 to 140 s | 1 | 1 | 1 | 1 | 5 | 0 | 0 | 21 | 2 | 68 | 18 | 10 | 0 | 0 | 0 |
| aggregators, 140 to 149 s | 1 | 1 | 1 | 1 | 5 | 0 | 0 | 12 | 2 | 78 | 16 | 9 | 0 | 0 | 0 |
| servers, 0 to 10 s | 6 | 10 | 22 | 10 | 10 | 2 | 0 | 0 | 0 | 41 | 0 | 110 | 110 | 0 | 7 |
| servers, 10 to 20 s | 7 | 12 | 26 | 12 | 13 | 2 | 0 | 0 | 0 | 28 | 0 | 136 | 136 | 0 | 7 |
| servers, 20 to 30 s | 7 | 11 | 25 | 12 | 9 | 3 | 0 | 0 | 0 | 33 | 0 | 130 | 130 | 0 | 7 |
| servers, 30 to 40 s | 7 | 11 | 25 | 14 | 14 | 2 | 0 | 0 | 0 | 27 | 0 | 133 | 133 | 1 | 7 |
| servers, 40 to 50 s | 7 | 11 | 24 | 13 | 8 | 3 | 0 | 0 | 0 | 34 | 0 | 127 | 127 | 1 | 6 |
| servers, 50 to 60 s | 7 | 10 | 23 | 12 | 5 | 4 | 0 | 0 | 0 | 40 | 0 | 119 | 118 | 0 | 8 |
| servers, 60 to 70 s | 7 | 11 | 23 | 12 | 7 | 4 | 0 | 0 | 0 | 37 | 0 | 121 | 121 | 0 | 8 |
| servers, 70 to 80 s | 7 | 11 | 24 | 12 | 8 | 3 | 0 | 0 | 0 | 35 | 0 | 126 | 126 | 0 | 6 |
| servers, 80 to 90 s | 7 | 11 | 24 | 12 | 9 | 3 | 0 | 0 | 0 | 34 | 0 | 128 | 128 | 0 | 7 |
| servers, 90 to 100 s | 5 | 8 | 19 | 10 | 4 | 2 | 0 | 0 | 0 | 51 | 0 | 100 | 99 | 0 | 5 |
| servers, 100 to 110 s | 2 | 3 | 8 | 5 | 2 | 1 | 0 | 0 | 0 | 79 | 0 | 37 | 37 | 0 | 2 |
| servers, 110 to 120 s | 1 | 1 | 3 | 3 | 2 | 1 | 0 | 0 | 0 | 90 | 0 | 13 | 13 | 0 | 1 |
| servers, 120 to 130 s | 1 | 1 | 2 | 2 | 1 | 0 | 0 | 0 | 0 | 93 | 0 | 7 | 7 | 0 | 0 |
| servers, 130 to 140 s | 1 | 1 | 2 | 2 | 1 | 0 | 0 | 0 | 0 | 93 | 0 | 7 | 7 | 0 | 1 |
| servers, 140 to 149 s | 1 | 1 | 2 | 2 | 1 | 0 | 0 | 0 | 0 | 94 | 0 | 6 | 6 | 0 | 0 |

## bare-mid: bare of 150 GB, 46.6 s

Records of 16 nodes, 20 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 4 s to meet, 2 s to prepare, and 1 s afterwards.
Events: 1 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 16 nodes | 30.2 | 34.0 | 46.4 | 12.3 |
| transfer: its link has carried all | 20 servers | 45.0 | 45.2 | 45.7 | 0.5 |
| seal: its disk has written all | 20 servers | 45.1 | 45.2 | 45.7 | 0.4 |
| it has returned | 16 nodes | 30.3 | 34.0 | 46.6 | 12.6 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 34 s | 0 | 3 | 10 | 5 | 7 | 0 | 0 | 0 | 0 | 75 | 0 | 304 | 0 | 0 | 0 |
| servers, 0 to 45 s | 0 | 6 | 17 | 25 | 20 | 3 | 0 | 0 | 0 | 28 | 186 | 0 | 0 | 186 | 19 |
| catalogs, 0 to 47 s | 3 | 2 | 2 | 2 | 2 | 0 | 0 | 0 | 0 | 90 | 0 | 0 | 0 | 0 | 1 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 10.5, 10.5, 10.6 | 0.01 | 0.52 | 1.56 | 1.32 | 6116 | 2413 | 247 |
| servers | 4.7, 8.3, 11.2 | 0.02 | 0.33 | 0.92 | 1.09 | 43 | 276 | 288 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 56 | 108 | 324 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m36 | 46.4 | 1.00 | 4.62 | 52 | 68 | 0 | waiting for others |
| node m28 | 34.0 | 1.00 | 2.68 | 23 | 58 | 0 | waiting for others |
| node m25 | 30.7 | 1.00 | 1.45 | 12 | 35 | 0 | waiting for others |
| server m11 | 45.7 | 0.57 | 2.08 | 29 | 37 | 3 | waiting for others |
| server m5 | 45.3 | 0.98 | 1.03 | 20 | 8 | 0 | waiting for others |
| server m21 | 45.2 | 0.88 | 1.15 | 21 | 8 | 1 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 0 | 3 | 10 | 5 | 6 | 0 | 0 | 0 | 0 | 74 | 0 | 334 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 0 | 4 | 11 | 5 | 8 | 0 | 0 | 0 | 0 | 72 | 0 | 335 | 0 | 0 | 0 |
| nodes, 20 to 30 s | 0 | 3 | 11 | 6 | 7 | 0 | 0 | 0 | 0 | 73 | 0 | 338 | 0 | 0 | 0 |
| nodes, 30 to 40 s | 0 | 0 | 1 | 1 | 4 | 0 | 0 | 0 | 0 | 93 | 0 | 36 | 0 | 0 | 0 |
| nodes, 40 to 47 s | 0 | 0 | 1 | 1 | 3 | 0 | 0 | 0 | 0 | 95 | 0 | 14 | 0 | 0 | 0 |
| servers, 0 to 10 s | 0 | 9 | 24 | 34 | 29 | 0 | 0 | 0 | 0 | 3 | 266 | 0 | 0 | 265 | 19 |
| servers, 10 to 20 s | 0 | 9 | 24 | 35 | 30 | 0 | 0 | 0 | 0 | 2 | 267 | 0 | 0 | 266 | 23 |
| servers, 20 to 30 s | 0 | 9 | 24 | 35 | 30 | 1 | 0 | 0 | 0 | 1 | 271 | 0 | 0 | 272 | 27 |
| servers, 30 to 40 s | 0 | 2 | 5 | 8 | 3 | 11 | 0 | 0 | 0 | 70 | 30 | 0 | 0 | 31 | 16 |
| servers, 40 to 47 s | 0 | 1 | 3 | 4 | 1 | 1 | 0 | 0 | 0 | 90 | 12 | 0 | 0 | 12 | 1 |

## in-job-mid: save of 250 GB, 98.9 s

Records of 16 nodes, 20 servers, 3 catalogs.
The limit by `bare-mid`, scaled from 150 GB, is 77.6 s, and this is **1.27** times that.
The root's plan, transfer and sync took 0.1, 93.2, 5.3 s. For each byte, 1.141 went to or from servers and 0.000 between nodes.
Untimed: 1 s to meet, 17 s to prepare, and 2 s afterwards.
Events: 2 `reclaim`, 1 `late_entry`, 1 `late_seal`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 nodes | 0.4 | 0.5 | 0.9 | 0.4 |
| transfer: its link has carried all | 16 nodes | 71.2 | 79.8 | 93.2 | 13.4 |
| transfer: its link has carried all | 20 servers | 91.0 | 91.2 | 92.0 | 0.8 |
| seal: its disk has written all | 20 servers | 97.5 | 98.2 | 98.3 | 0.1 |
| read-back: its disk has read all | 20 servers | 98.3 | 98.7 | 98.8 | 0.1 |
| commit: its ranks have returned | 16 nodes | 98.9 | 98.9 | 98.9 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 20 | 0 | 7.2 | 43.7 | 43.7 | 0 | 98.7 to 98.8 |
| `server::ExpectServer` | 1015 | 0 | 23.2 | 241.0 | 580.1 | 0 | 0.4 to 96.7 |
| `server::Probe` | 5217 | 0 | 100.2 | 857.0 | 1329.6 | 760 | 1.4 to 98.8 |
| `server::Read` | 6834 | 952 | 31.1 | 609.1 | 944.9 | 545 | 94.8 to 98.5 |
| `server::ReadBack` | 20 | 0 | 41.6 | 279.0 | 279.0 | 0 | 98.5 to 98.7 |
| `server::Replicate` | 40 | 0 | 20.0 | 37.7 | 37.7 | 0 | 0.2 to 98.9 |
| `server::Seal` | 20 | 0 | 64.6 | 4963.8 | 4963.8 | 0 | 93.5 to 98.5 |
| `server::SealOwn` | 321 | 0 | 11.1 | 580.1 | 740.3 | 8 | 96.5 to 98.5 |
| `server::TimeWrites` | 20 | 0 | 3.8 | 8.7 | 8.7 | 0 | 93.5 to 93.5 |
| `server::Write` | 277167 | 1036 | 307.6 | 992.1 | 3199.7 | 3045 | 0.4 to 98.5 |
| a task | 281 | 889680 | 16640 | 34530 | 36110 |  | 0.3 to 98.4 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 80 s | 4 | 3 | 6 | 3 | 7 | 0 | 67 | 0 | 0 | 9 | 0 | 225 | 0 | 0 | 0 |
| servers, 0 to 91 s | 7 | 7 | 17 | 26 | 20 | 2 | 0 | 0 | 0 | 22 | 156 | 0 | 154 | 155 | 17 |
| catalogs, 0 to 99 s | 3 | 2 | 2 | 2 | 1 | 0 | 0 | 0 | 0 | 88 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 17.8, 18.8, 19.3 | 0.96 | 0.64 | 1.46 | 1.68 | 13758 | 16356 | 718 |
| servers | 9.6, 15.2, 15.9 | 0.43 | 0.48 | 1.14 | 1.25 | 225 | 261 | 326 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 231 | 112 | 355 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m36 | 93.2 | 0.99 | 5.19 | 59 | 79 | 0 | waiting for others |
| node m28 | 79.8 | 0.99 | 3.78 | 36 | 74 | 0 | waiting for others |
| node m23 | 71.8 | 1.02 | 1.11 | 3 | 27 | 0 | waiting for others |
| server m11 | 92.0 | 0.61 | 1.89 | 26 | 38 | 3 | waiting for others |
| server m21 | 91.5 | 0.85 | 1.22 | 22 | 16 | 3 | waiting for others |
| server m5 | 91.2 | 0.95 | 1.06 | 18 | 14 | 2 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median server take 313 ms a MB. The slowest are m11 517 (25% stolen), m7 460 (20% stolen), m21 425 (22% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 4 | 4 | 6 | 4 | 7 | 0 | 72 | 0 | 0 | 3 | 0 | 218 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 4 | 3 | 7 | 4 | 7 | 0 | 75 | 0 | 0 | 0 | 0 | 243 | 0 | 0 | 0 |
| nodes, 20 to 30 s | 4 | 3 | 7 | 4 | 6 | 0 | 75 | 0 | 0 | 0 | 0 | 249 | 0 | 0 | 0 |
| nodes, 30 to 40 s | 5 | 3 | 7 | 4 | 6 | 0 | 75 | 0 | 0 | 0 | 0 | 258 | 0 | 0 | 0 |
| nodes, 40 to 50 s | 5 | 3 | 8 | 4 | 7 | 0 | 74 | 0 | 0 | 0 | 0 | 258 | 0 | 0 | 0 |
| nodes, 50 to 60 s | 5 | 3 | 7 | 4 | 7 | 0 | 75 | 0 | 0 | 0 | 0 | 248 | 0 | 0 | 0 |
| nodes, 60 to 70 s | 5 | 3 | 7 | 4 | 7 | 0 | 75 | 0 | 0 | 0 | 0 | 252 | 0 | 0 | 0 |
| nodes, 70 to 80 s | 2 | 1 | 2 | 1 | 6 | 0 | 12 | 0 | 0 | 75 | 0 | 66 | 0 | 0 | 0 |
| nodes, 80 to 90 s | 1 | 1 | 1 | 1 | 4 | 0 | 1 | 0 | 0 | 92 | 0 | 14 | 0 | 0 | 0 |
| nodes, 90 to 99 s | 2 | 1 | 2 | 3 | 4 | 0 | 30 | 0 | 0 | 58 | 47 | 28 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 9 | 20 | 29 | 23 | 1 | 0 | 0 | 0 | 9 | 172 | 0 | 137 | 163 | 18 |
| servers, 10 to 20 s | 8 | 9 | 21 | 31 | 25 | 1 | 0 | 0 | 0 | 5 | 191 | 0 | 193 | 192 | 19 |
| servers, 20 to 30 s | 8 | 9 | 21 | 32 | 25 | 1 | 0 | 0 | 0 | 4 | 195 | 0 | 188 | 194 | 19 |
| servers, 30 to 40 s | 8 | 9 | 21 | 32 | 25 | 1 | 0 | 0 | 0 | 3 | 203 | 0 | 193 | 200 | 19 |
| servers, 40 to 50 s | 8 | 9 | 21 | 31 | 24 | 2 | 0 | 0 | 0 | 4 | 202 | 0 | 198 | 199 | 22 |
| servers, 50 to 60 s | 8 | 9 | 21 | 31 | 24 | 2 | 0 | 0 | 0 | 5 | 195 | 0 | 190 | 195 | 22 |
| servers, 60 to 70 s | 8 | 9 | 21 | 32 | 26 | 2 | 0 | 0 | 0 | 3 | 198 | 0 | 199 | 197 | 22 |
| servers, 70 to 80 s | 3 | 3 | 8 | 12 | 5 | 3 | 0 | 0 | 0 | 64 | 53 | 0 | 96 | 57 | 8 |
| servers, 80 to 90 s | 1 | 1 | 3 | 5 | 1 | 1 | 0 | 0 | 0 | 88 | 11 | 0 | 12 | 11 | 2 |
| servers, 90 to 99 s | 4 | 5 | 11 | 9 | 6 | 4 | 0 | 0 | 0 | 62 | 22 | 38 | 58 | 20 | 8 |

## in-job-restart-mid: restart of 250 GB, 133.5 s

Records of 16 nodes, 20 servers, 3 catalogs.
The limit by `bare-mid`, scaled from 150 GB, is 77.6 s, and this is **1.72** times that.
The root's plan, transfer and sync took 0.2, 132.9, 0.0 s. For each byte, 1.003 went to or from servers and 0.024 between nodes.
Untimed: 1 s to meet, 9 s to prepare, and 4 s afterwards.
Events: 8 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 nodes | 0.4 | 0.5 | 0.5 | 0.0 |
| transfer: its link has carried all | 16 nodes | 79.2 | 132.9 | 132.9 | 0.0 |
| transfer: its link has carried all | 20 servers | 126.9 | 127.6 | 127.7 | 0.1 |
| seal: its disk has written all | 1 servers | 90.5 | 90.5 | 90.5 | 0.0 |
| its disk has read all | 20 servers | 127.0 | 127.5 | 127.8 | 0.3 |
| it has returned | 16 nodes | 133.5 | 133.5 | 133.5 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 29883 | 254 | 4.6 | 2274.0 | 3704.1 | 91 | 0.4 to 133.3 |
| `post::Relay` | 17730 | 1 | 7.2 | 279.0 | 2764.1 | 0 | 0.4 to 132.0 |
| `server::ExpectServer` | 1042 | 0 | 34.2 | 412.3 | 777.4 | 0 | 0.4 to 88.8 |
| `server::Probe` | 13387 | 0 | 115.9 | 671.5 | 1465.8 | 2420 | 0.5 to 132.6 |
| `server::Read` | 268138 | 942 | 179.9 | 992.1 | 2507.1 | 23897 | 0.3 to 132.7 |
| `server::Replicate` | 60 | 0 | 18.2 | 1329.6 | 1329.6 | 0 | 0.3 to 133.5 |
| a task | 704 | 355114 | 4250 | 28970 | 58570 |  | 0.4 to 133.3 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 133 s | 3 | 2 | 4 | 7 | 7 | 0 | 37 | 6 | 3 | 32 | 129 | 4 | 0 | 1 | 0 |
| servers, 0 to 128 s | 5 | 7 | 19 | 9 | 16 | 1 | 0 | 0 | 0 | 41 | 0 | 105 | 105 | 0 | 6 |
| catalogs, 0 to 134 s | 3 | 2 | 2 | 2 | 1 | 0 | 0 | 0 | 0 | 91 | 0 | 0 | 0 | 2 | 1 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 16.6, 17.2, 21.3 | 1.08 | 0.76 | 1.54 | 2.56 | 434 | 16448 | 747 |
| servers | 7.8, 13.7, 15.6 | 0.52 | 0.69 | 1.85 | 1.57 | 4253 | 266 | 338 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 94 | 110 | 365 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m33 | 132.9 | 1.24 | 0.91 | 1 | 8 | 0 | more work |
| node m36 | 132.9 | 1.04 | 4.97 | 64 | 83 | 0 | a slower machine |
| node m25 | 128.7 | 1.11 | 0.88 | 1 | 4 | 0 | more work |
| server m17 | 127.7 | 0.95 | 1.12 | 19 | 4 | 1 | waiting for others |
| server m15 | 127.7 | 1.00 | 1.04 | 20 | 5 | 0 | waiting for others |
| server m10 | 127.6 | 0.83 | 1.27 | 22 | 5 | 0 | waiting for others |

Of the last nodes: 2 more work, 1 a slower machine.
Of the last servers: 3 waiting for others.
Requests to the median node take 48 ms a MB. The slowest are m36 673 (64% stolen), m23 376 (2% stolen), m28 332 (23% stolen).
Requests to the median server take 192 ms a MB. The slowest are m10 726 (21% stolen), m3 573 (19% stolen), m17 567 (19% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 4 | 4 | 6 | 9 | 7 | 0 | 52 | 0 | 3 | 14 | 180 | 2 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 4 | 3 | 6 | 10 | 8 | 0 | 66 | 0 | 3 | 0 | 207 | 1 | 0 | 9 | 1 |
| nodes, 20 to 30 s | 4 | 3 | 6 | 10 | 7 | 0 | 67 | 0 | 3 | 0 | 208 | 1 | 0 | 2 | 0 |
| nodes, 30 to 40 s | 4 | 3 | 6 | 10 | 7 | 0 | 68 | 0 | 2 | 0 | 209 | 1 | 0 | 0 | 0 |
| nodes, 40 to 50 s | 4 | 3 | 6 | 10 | 8 | 0 | 67 | 0 | 1 | 0 | 211 | 1 | 0 | 0 | 0 |
| nodes, 50 to 60 s | 4 | 3 | 7 | 11 | 9 | 0 | 62 | 0 | 4 | 0 | 213 | 1 | 0 | 0 | 0 |
| nodes, 60 to 70 s | 5 | 3 | 7 | 11 | 9 | 0 | 62 | 0 | 4 | 0 | 215 | 1 | 0 | 0 | 0 |
| nodes, 70 to 80 s | 4 | 3 | 6 | 10 | 9 | 0 | 45 | 7 | 8 | 8 | 188 | 11 | 0 | 0 | 0 |
| nodes, 80 to 90 s | 1 | 1 | 1 | 2 | 6 | 0 | 2 | 17 | 1 | 69 | 25 | 6 | 0 | 0 | 0 |
| nodes, 90 to 100 s | 1 | 1 | 1 | 1 | 4 | 0 | 1 | 12 | 0 | 80 | 11 | 2 | 0 | 0 | 0 |
| nodes, 100 to 110 s | 1 | 1 | 1 | 1 | 4 | 0 | 1 | 15 | 1 | 75 | 14 | 3 | 0 | 0 | 0 |
| nodes, 110 to 120 s | 1 | 1 | 1 | 1 | 5 | 0 | 0 | 16 | 2 | 73 | 19 | 10 | 0 | 0 | 0 |
| nodes, 120 to 130 s | 1 | 1 | 1 | 1 | 5 | 0 | 0 | 11 | 1 | 79 | 15 | 8 | 0 | 0 | 0 |
| nodes, 130 to 134 s | 1 | 1 | 1 | 1 | 4 | 0 | 0 | 4 | 1 | 88 | 9 | 5 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 10 | 25 | 12 | 22 | 2 | 0 | 0 | 0 | 22 | 0 | 143 | 143 | 0 | 9 |
| servers, 10 to 20 s | 8 | 12 | 31 | 13 | 26 | 1 | 0 | 0 | 0 | 8 | 0 | 165 | 166 | 0 | 10 |
| servers, 20 to 30 s | 9 | 12 | 31 | 14 | 25 | 1 | 0 | 0 | 0 | 9 | 0 | 166 | 167 | 0 | 9 |
| servers, 30 to 40 s | 9 | 12 | 31 | 15 | 27 | 1 | 0 | 0 | 0 | 6 | 0 | 167 | 168 | 0 | 9 |
| servers, 40 to 50 s | 9 | 12 | 31 | 14 | 27 | 1 | 0 | 0 | 0 | 6 | 0 | 169 | 169 | 0 | 9 |
| servers, 50 to 60 s | 9 | 12 | 31 | 14 | 29 | 1 | 0 | 0 | 0 | 4 | 0 | 170 | 170 | 0 | 9 |
| servers, 60 to 70 s | 9 | 12 | 31 | 14 | 29 | 1 | 0 | 0 | 0 | 5 | 0 | 172 | 171 | 0 | 9 |
| servers, 70 to 80 s | 7 | 10 | 26 | 12 | 21 | 1 | 0 | 0 | 0 | 23 | 0 | 143 | 142 | 0 | 8 |
| servers, 80 to 90 s | 1 | 1 | 4 | 4 | 1 | 0 | 0 | 0 | 0 | 89 | 0 | 15 | 15 | 0 | 1 |
| servers, 90 to 100 s | 1 | 0 | 2 | 3 | 1 | 0 | 0 | 0 | 0 | 93 | 0 | 7 | 7 | 0 | 0 |
| servers, 100 to 110 s | 1 | 1 | 2 | 3 | 1 | 0 | 0 | 0 | 0 | 93 | 0 | 9 | 8 | 0 | 0 |
| servers, 110 to 120 s | 1 | 1 | 2 | 2 | 1 | 0 | 0 | 0 | 0 | 93 | 0 | 8 | 8 | 0 | 0 |
| servers, 120 to 130 s | 1 | 0 | 2 | 2 | 1 | 0 | 0 | 0 | 0 | 94 | 0 | 6 | 6 | 0 | 0 |
| servers, 130 to 134 s | 0 | 0 | 1 | 2 | 1 | 0 | 0 | 0 | 0 | 95 | 0 | 4 | 3 | 0 | 0 |

## faults-late: save of 250 GB, 79.8 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-late`, scaled from 150 GB, is 43.5 s, and this is **1.83** times that.
The root's plan, transfer and sync took 0.2, 78.0, 1.4 s. For each byte, 1.172 went to or from servers and 0.616 between nodes.
Untimed: 4 s to meet, 16 s to prepare, and 4 s afterwards.
Events: 7 `revocation`, 3 `reclaim`, 1 `late_entry`, 1 `early_rebuild`, 1 `maintenance_owner`, 1 `degraded`, 1 `rebuild`, 1 `repair`.
lose-server on m13 after 40.6 s.
kill-aggregator on m27 after 15.5 s.
pause-aggregator on m34 after 23.6 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 aggregators | 0.5 | 0.5 | 0.6 | 0.0 |
| transfer: its link has carried all | 16 aggregators | 74.4 | 78.3 | 78.3 | 0.0 |
| transfer: its link has carried all | 20 servers | 77.1 | 77.2 | 77.3 | 0.1 |
| seal: its disk has written all | 20 servers | 77.2 | 77.3 | 77.4 | 0.1 |
| read-back: its disk has read all | 20 servers | 77.5 | 78.1 | 78.2 | 0.1 |
| commit: its ranks have returned | 16 aggregators | 79.7 | 79.8 | 79.8 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 19 | 0 | 10.6 | 18.2 | 18.2 | 0 | 79.6 to 79.7 |
| `server::Delete` | 78 | 0 | 24.3 | 307.6 | 307.6 | 0 | 15.8 to 74.9 |
| `server::ExpectServer` | 386 | 0 | 13.5 | 95.4 | 140.9 | 0 | 0.4 to 52.5 |
| `server::Fence` | 97 | 0 | 6.5 | 163.1 | 163.1 | 0 | 15.6 to 78.3 |
| `server::Inventory` | 78 | 0 | 6.8 | 218.6 | 218.6 | 0 | 15.8 to 74.9 |
| `server::MeasureRoom` | 266 | 0 | 2.8 | 134.2 | 148.0 | 0 | 49.2 to 76.4 |
| `server::Probe` | 1605 | 0 | 26.8 | 392.6 | 705.1 | 12 | 1.7 to 79.3 |
| `server::Read` | 1704 | 926 | 32.6 | 115.9 | 155.4 | 0 | 63.1 to 74.8 |
| `server::ReadBack` | 19 | 0 | 55.8 | 86.5 | 86.5 | 0 | 79.6 to 79.6 |
| `server::Replicate` | 39 | 0 | 32.6 | 61.5 | 61.5 | 0 | 0.2 to 79.8 |
| `server::Seal` | 19 | 0 | 90.8 | 1205.9 | 1205.9 | 0 | 78.3 to 79.6 |
| `server::SealOwn` | 3564 | 0 | 5.1 | 53.1 | 198.3 | 0 | 63.3 to 76.2 |
| `server::TimeWrites` | 19 | 0 | 4.9 | 9.2 | 9.2 | 0 | 78.3 to 78.3 |
| `server::Write` | 285701 | 1030 | 71.2 | 373.9 | 1148.5 | 992 | 0.4 to 78.3 |
| `share::Pull` | 14656 | 10615 | 148.0 | 2274.0 | 4288.0 | 18 | 0.3 to 78.3 |
| a task | 383 | 652742 | 4040 | 23150 | 43790 |  | 0.3 to 78.3 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 78 s | 5 | 4 | 9 | 9 | 9 | 0 | 9 | 10 | 34 | 12 | 114 | 350 | 0 | 1 | 0 |
| servers, 0 to 77 s | 7 | 8 | 16 | 28 | 20 | 1 | 0 | 0 | 0 | 20 | 191 | 1 | 191 | 190 | 15 |
| catalogs, 0 to 80 s | 4 | 3 | 3 | 3 | 4 | 1 | 0 | 0 | 0 | 83 | 0 | 0 | 0 | 0 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 22.6, 39.2, 43.2 | 0.55 | 0.39 | 0.92 | 0.91 | 2690 | 16264 | 634 |
| servers | 9.2, 15.3, 15.8 | 0.39 | 0.43 | 0.83 | 1.03 | 84 | 175 | 300 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 75 | 103 | 359 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m24 | 78.3 | 0.78 | 2.68 | 47 | 43 | 0 | waiting for others |
| aggregator m23 | 78.3 | 1.09 | 0.95 | 2 | 14 | 0 | waiting for others |
| aggregator m28 | 78.3 | 0.85 | 1.78 | 26 | 22 | 0 | waiting for others |
| server m5 | 77.3 | 0.88 | 1.16 | 22 | 18 | 2 | waiting for others |
| server m22 | 77.2 | 0.89 | 1.20 | 23 | 27 | 3 | waiting for others |
| server m10 | 77.2 | 0.97 | 1.05 | 22 | 30 | 4 | waiting for others |

Of the last aggregators: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 19 ms a MB. The slowest are m24 111 (46% stolen), m28 29 (26% stolen), m36 28 (3% stolen).
Requests to the median server take 94 ms a MB. The slowest are m22 121 (22% stolen), m13 119 (13% stolen), m5 119 (21% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 5 | 6 | 8 | 7 | 10 | 0 | 35 | 0 | 26 | 3 | 65 | 338 | 0 | 3 | 0 |
| aggregators, 10 to 20 s | 6 | 4 | 10 | 10 | 11 | 0 | 13 | 1 | 43 | 2 | 115 | 420 | 0 | 2 | 0 |
| aggregators, 20 to 30 s | 6 | 4 | 10 | 11 | 9 | 0 | 4 | 1 | 47 | 8 | 129 | 425 | 0 | 0 | 0 |
| aggregators, 30 to 40 s | 6 | 4 | 10 | 10 | 9 | 0 | 5 | 5 | 41 | 11 | 122 | 411 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 6 | 4 | 10 | 11 | 10 | 0 | 6 | 3 | 41 | 10 | 146 | 425 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 6 | 4 | 9 | 10 | 11 | 0 | 4 | 7 | 40 | 10 | 121 | 382 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 4 | 3 | 6 | 8 | 6 | 0 | 1 | 38 | 17 | 18 | 107 | 213 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 3 | 2 | 4 | 6 | 2 | 0 | 0 | 21 | 12 | 50 | 94 | 128 | 0 | 0 | 0 |
| servers, 0 to 10 s | 8 | 10 | 17 | 30 | 23 | 1 | 0 | 0 | 0 | 11 | 216 | 0 | 193 | 213 | 14 |
| servers, 10 to 20 s | 9 | 10 | 18 | 33 | 27 | 1 | 0 | 0 | 0 | 4 | 244 | 0 | 241 | 244 | 17 |
| servers, 20 to 30 s | 9 | 9 | 18 | 33 | 26 | 1 | 0 | 0 | 0 | 5 | 235 | 0 | 233 | 235 | 17 |
| servers, 30 to 40 s | 9 | 9 | 18 | 32 | 25 | 1 | 0 | 0 | 0 | 6 | 231 | 0 | 229 | 231 | 18 |
| servers, 40 to 50 s | 8 | 9 | 17 | 31 | 23 | 1 | 0 | 0 | 0 | 10 | 222 | 0 | 217 | 221 | 19 |
| servers, 50 to 60 s | 8 | 8 | 18 | 31 | 20 | 2 | 0 | 0 | 0 | 14 | 208 | 0 | 208 | 208 | 20 |
| servers, 60 to 70 s | 5 | 5 | 11 | 17 | 5 | 3 | 0 | 0 | 0 | 54 | 85 | 0 | 103 | 85 | 10 |
| servers, 70 to 80 s | 3 | 4 | 7 | 10 | 4 | 3 | 0 | 0 | 0 | 69 | 36 | 8 | 51 | 36 | 6 |

## faults-restart-late: restart of 250 GB, 80.1 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-late`, scaled from 150 GB, is 43.5 s, and this is **1.84** times that.
The root's plan, transfer and sync took 0.1, 79.7, 0.0 s. For each byte, 1.000 went to or from servers and 0.610 between nodes.
Untimed: 1 s to meet, 10 s to prepare, and 5 s afterwards.
Events: 4 `reclaim`, 3 `revocation`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 14 aggregators | 0.2 | 0.3 | 0.3 | 0.0 |
| transfer: its link has carried all | 16 aggregators | 79.2 | 79.6 | 79.7 | 0.1 |
| transfer: its link has carried all | 19 servers | 79.0 | 79.1 | 79.1 | 0.1 |
| seal: its disk has written all | 2 servers | 39.2 | 50.7 | 50.7 | 0.0 |
| its disk has read all | 19 servers | 79.0 | 79.1 | 79.1 | 0.0 |
| it has returned | 15 aggregators | 80.1 | 80.1 | 80.1 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 266827 | 937 | 34.2 | 339.2 | 992.1 | 18 | 0.2 to 80.0 |
| `server::ExpectServer` | 23 | 0 | 3.8 | 140.9 | 140.9 | 0 | 2.2 to 47.9 |
| `server::Probe` | 249 | 0 | 15.7 | 373.9 | 552.5 | 0 | 2.2 to 60.9 |
| `server::Read` | 243207 | 1028 | 34.2 | 218.6 | 1093.8 | 628 | 0.1 to 79.7 |
| `server::Replicate` | 57 | 0 | 18.2 | 34.2 | 34.2 | 0 | 0.1 to 80.1 |
| a task | 552 | 452899 | 1960 | 19390 | 23780 |  | 0.2 to 80.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 80 s | 8 | 6 | 8 | 13 | 7 | 0 | 3 | 12 | 32 | 11 | 314 | 118 | 0 | 0 | 0 |
| servers, 0 to 79 s | 7 | 8 | 21 | 13 | 10 | 2 | 0 | 0 | 0 | 39 | 0 | 159 | 158 | 0 | 6 |
| catalogs, 0 to 80 s | 3 | 2 | 2 | 2 | 4 | 0 | 0 | 0 | 0 | 86 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 15.5, 36.4, 41.8 | 0.87 | 0.71 | 0.94 | 0.78 | 2416 | 16352 | 712 |
| servers | 0.0, 13.4, 15.2 | 0.43 | 0.49 | 1.30 | 0.63 | 1138 | 179 | 300 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 33 | 107 | 366 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m38 | 79.7 | 1.01 | 0.89 | 3 | 30 | 0 | waiting for others |
| aggregator m25 | 79.6 | 1.02 | 0.97 | 3 | 55 | 0 | waiting for others |
| aggregator m30 | 79.4 | 1.02 | 1.09 | 8 | 50 | 0 | waiting for others |
| server m5 | 79.1 | 0.79 | 1.11 | 2 | 69 | 6 | waiting for others |
| server m17 | 79.1 | 1.03 | 0.90 | 6 | 42 | 3 | waiting for others |
| server m7 | 79.1 | 1.03 | 1.00 | 11 | 79 | 8 | waiting for others |

Of the last aggregators: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 67 ms a MB. The slowest are m24 102 (15% stolen), m31 82 (14% stolen), m25 75 (3% stolen).
Requests to the median server take 40 ms a MB. The slowest are m9 85 (43% stolen), m4 71 (39% stolen), m20 47 (19% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 7 | 6 | 7 | 11 | 8 | 0 | 5 | 8 | 26 | 22 | 249 | 89 | 0 | 0 | 0 |
| aggregators, 10 to 20 s | 7 | 6 | 8 | 13 | 11 | 0 | 1 | 17 | 27 | 9 | 309 | 118 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 8 | 6 | 9 | 14 | 7 | 0 | 1 | 19 | 28 | 10 | 332 | 127 | 0 | 0 | 0 |
| aggregators, 30 to 40 s | 7 | 6 | 8 | 13 | 5 | 0 | 5 | 7 | 37 | 11 | 311 | 108 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 7 | 6 | 8 | 13 | 8 | 0 | 6 | 5 | 39 | 8 | 298 | 113 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 8 | 7 | 9 | 15 | 7 | 0 | 2 | 7 | 39 | 7 | 343 | 130 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 9 | 7 | 9 | 15 | 5 | 0 | 2 | 12 | 33 | 8 | 361 | 135 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 8 | 6 | 8 | 13 | 4 | 0 | 2 | 19 | 25 | 16 | 298 | 120 | 0 | 0 | 0 |
| aggregators, 80 to 80 s | 1 | 1 | 0 | 1 | 0 | 0 | 0 | 0 | 0 | 97 | 4 | 5 | 0 | 0 | 0 |
| servers, 0 to 10 s | 6 | 6 | 17 | 10 | 12 | 2 | 0 | 0 | 0 | 46 | 0 | 129 | 129 | 0 | 5 |
| servers, 10 to 20 s | 7 | 8 | 21 | 13 | 11 | 3 | 0 | 0 | 0 | 39 | 0 | 154 | 153 | 0 | 6 |
| servers, 20 to 30 s | 7 | 8 | 22 | 13 | 9 | 3 | 0 | 0 | 0 | 38 | 0 | 165 | 164 | 0 | 6 |
| servers, 30 to 40 s | 7 | 8 | 21 | 13 | 9 | 3 | 0 | 0 | 0 | 39 | 0 | 163 | 163 | 1 | 6 |
| servers, 40 to 50 s | 6 | 7 | 20 | 12 | 8 | 2 | 0 | 0 | 0 | 44 | 0 | 149 | 149 | 0 | 5 |
| servers, 50 to 60 s | 7 | 9 | 22 | 13 | 9 | 2 | 0 | 0 | 0 | 37 | 0 | 172 | 171 | 0 | 6 |
| servers, 60 to 70 s | 8 | 9 | 24 | 14 | 11 | 2 | 0 | 0 | 0 | 32 | 0 | 182 | 182 | 0 | 7 |
| servers, 70 to 80 s | 6 | 7 | 19 | 12 | 9 | 2 | 0 | 0 | 0 | 44 | 0 | 143 | 143 | 0 | 5 |
| servers, 80 to 80 s | 1 | 1 | 1 | 2 | 2 | 0 | 0 | 0 | 0 | 93 | 0 | 0 | 0 | 0 | 0 |

## bare-late: bare of 150 GB, 26.1 s

Records of 16 nodes, 20 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 4 s to meet, 2 s to prepare, and 1 s afterwards.
Events: 1 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 16 nodes | 25.4 | 26.0 | 26.0 | 0.1 |
| transfer: its link has carried all | 20 servers | 25.9 | 25.9 | 25.9 | 0.0 |
| seal: its disk has written all | 20 servers | 25.9 | 25.9 | 25.9 | 0.0 |
| it has returned | 16 nodes | 25.7 | 25.8 | 26.1 | 0.3 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 26 s | 0 | 2 | 9 | 6 | 4 | 0 | 0 | 0 | 0 | 79 | 0 | 406 | 0 | 0 | 0 |
| servers, 0 to 26 s | 0 | 8 | 20 | 36 | 30 | 0 | 0 | 0 | 0 | 6 | 325 | 0 | 0 | 325 | 18 |
| catalogs, 0 to 26 s | 3 | 2 | 2 | 2 | 2 | 0 | 0 | 0 | 0 | 88 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 10.5, 10.6, 10.6 | 0.00 | 0.20 | 1.02 | 0.48 | 2193 | 2410 | 247 |
| servers | 6.5, 8.2, 11.1 | 0.01 | 0.24 | 0.61 | 0.90 | 65 | 213 | 289 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 15 | 106 | 324 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m35 | 26.0 | 0.99 | 1.08 | 3 | 30 | 0 | waiting for others |
| node m25 | 26.0 | 1.00 | 0.87 | 1 | 23 | 0 | waiting for others |
| node m26 | 25.9 | 1.00 | 0.77 | 0 | 16 | 0 | waiting for others |
| server m19 | 25.9 | 0.96 | 1.04 | 28 | 87 | 21 | busy with late work |
| server m22 | 25.9 | 0.79 | 1.30 | 28 | 87 | 12 | a slower machine |
| server m10 | 25.9 | 0.93 | 1.09 | 29 | 85 | 12 | busy with late work |

Of the last nodes: 3 waiting for others.
Of the last servers: 2 busy with late work, 1 a slower machine.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 0 | 2 | 9 | 6 | 5 | 0 | 0 | 0 | 0 | 78 | 0 | 415 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 0 | 2 | 9 | 6 | 4 | 0 | 0 | 0 | 0 | 78 | 0 | 410 | 0 | 0 | 0 |
| nodes, 20 to 26 s | 0 | 2 | 8 | 6 | 4 | 0 | 0 | 0 | 0 | 80 | 0 | 375 | 0 | 0 | 0 |
| servers, 0 to 10 s | 0 | 8 | 20 | 35 | 30 | 0 | 0 | 0 | 0 | 6 | 330 | 0 | 0 | 329 | 20 |
| servers, 10 to 20 s | 0 | 8 | 20 | 36 | 30 | 0 | 0 | 0 | 0 | 6 | 328 | 0 | 0 | 327 | 16 |
| servers, 20 to 26 s | 0 | 7 | 19 | 34 | 28 | 1 | 0 | 0 | 0 | 11 | 303 | 0 | 0 | 304 | 17 |

## faults-after: save of 250 GB, 103.7 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-after`, scaled from 150 GB, is 53.9 s, and this is **1.92** times that.
The root's plan, transfer and sync took 0.1, 97.0, 6.3 s. For each byte, 1.177 went to or from servers and 0.592 between nodes.
Untimed: 4 s to meet, 16 s to prepare, and 3 s afterwards.
Events: 20 `revocation`, 2 `reclaim`, 1 `late_entry`, 1 `early_rebuild`, 1 `rebuild`, 1 `maintenance_owner`.
lose-server on m13 after 40.7 s.
kill-aggregator on m27 after 15.7 s.
pause-aggregator on m34 after 23.4 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 aggregators | 0.4 | 0.6 | 0.8 | 0.2 |
| transfer: its link has carried all | 16 aggregators | 97.2 | 97.5 | 97.5 | 0.0 |
| transfer: its link has carried all | 20 servers | 97.3 | 97.4 | 97.4 | 0.0 |
| seal: its disk has written all | 20 servers | 98.8 | 100.9 | 101.3 | 0.4 |
| read-back: its disk has read all | 20 servers | 99.7 | 101.0 | 101.4 | 0.4 |
| commit: its ranks have returned | 16 aggregators | 103.7 | 103.7 | 103.7 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 19 | 0 | 12.3 | 22.1 | 22.1 | 0 | 103.6 to 103.6 |
| `server::Delete` | 125 | 0 | 9.2 | 208.2 | 265.7 | 0 | 15.9 to 102.7 |
| `server::ExpectServer` | 390 | 0 | 17.3 | 179.9 | 454.5 | 0 | 0.4 to 62.4 |
| `server::Fence` | 192 | 0 | 2.7 | 134.2 | 155.4 | 0 | 15.8 to 103.5 |
| `server::Inventory` | 154 | 0 | 3.0 | 208.2 | 208.2 | 0 | 15.9 to 102.7 |
| `server::MeasureRoom` | 418 | 0 | 4.9 | 188.9 | 241.0 | 0 | 51.5 to 96.5 |
| `server::Probe` | 2270 | 0 | 26.8 | 412.3 | 1329.6 | 33 | 1.5 to 102.7 |
| `server::Read` | 4820 | 988 | 43.7 | 148.0 | 293.0 | 43 | 87.6 to 100.7 |
| `server::ReadBack` | 19 | 0 | 55.8 | 115.9 | 115.9 | 0 | 103.5 to 103.6 |
| `server::Replicate` | 39 | 0 | 22.1 | 39.6 | 39.6 | 0 | 0.2 to 103.7 |
| `server::Seal` | 19 | 0 | 105.2 | 155.4 | 155.4 | 0 | 97.3 to 97.5 |
| `server::SealOwn` | 2644 | 0 | 4.9 | 105.2 | 293.0 | 0 | 87.7 to 103.5 |
| `server::TimeWrites` | 19 | 0 | 3.5 | 7.5 | 7.5 | 0 | 97.3 to 97.3 |
| `server::Write` | 287059 | 1030 | 50.6 | 373.9 | 1539.1 | 1808 | 0.4 to 103.5 |
| `share::Pull` | 12715 | 12059 | 265.7 | 2165.7 | 3047.4 | 95 | 0.3 to 103.5 |
| a task | 420 | 595238 | 4580 | 25080 | 37120 |  | 0.3 to 103.5 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 97 s | 5 | 3 | 8 | 9 | 4 | 0 | 5 | 15 | 41 | 10 | 91 | 280 | 0 | 0 | 0 |
| servers, 0 to 97 s | 8 | 8 | 17 | 29 | 17 | 2 | 0 | 0 | 0 | 20 | 151 | 1 | 151 | 151 | 15 |
| catalogs, 0 to 104 s | 4 | 3 | 3 | 2 | 5 | 1 | 0 | 0 | 0 | 82 | 0 | 0 | 0 | 0 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 20.6, 37.4, 52.8 | 0.62 | 0.41 | 1.06 | 0.52 | 2152 | 16260 | 603 |
| servers | 7.4, 15.9, 16.1 | 0.51 | 0.52 | 1.12 | 1.11 | 88 | 163 | 274 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 141 | 103 | 369 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m38 | 97.5 | 0.86 | 1.12 | 8 | 17 | 0 | waiting for others |
| aggregator m30 | 97.5 | 0.99 | 1.20 | 10 | 37 | 0 | waiting for others |
| aggregator m26 | 97.5 | 1.13 | 1.24 | 14 | 47 | 0 | waiting for others |
| server m16 | 97.4 | 0.92 | 1.19 | 21 | 45 | 9 | waiting for others |
| server m3 | 97.4 | 0.90 | 1.25 | 21 | 56 | 11 | waiting for others |
| server m8 | 97.4 | 0.87 | 1.27 | 21 | 46 | 11 | waiting for others |

Of the last aggregators: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 38 ms a MB. The slowest are m23 67 (3% stolen), m35 63 (3% stolen), m28 61 (1% stolen).
Requests to the median server take 68 ms a MB. The slowest are m8 109 (20% stolen), m22 107 (25% stolen), m21 107 (22% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 5 | 5 | 8 | 8 | 4 | 0 | 28 | 1 | 39 | 3 | 58 | 281 | 0 | 0 | 0 |
| aggregators, 10 to 20 s | 5 | 3 | 9 | 9 | 4 | 0 | 7 | 2 | 58 | 2 | 78 | 327 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 5 | 3 | 9 | 10 | 4 | 0 | 0 | 16 | 45 | 8 | 95 | 307 | 0 | 4 | 0 |
| aggregators, 30 to 40 s | 5 | 3 | 8 | 9 | 8 | 0 | 1 | 15 | 41 | 10 | 89 | 302 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 5 | 3 | 8 | 10 | 5 | 0 | 3 | 7 | 47 | 11 | 96 | 302 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 5 | 3 | 8 | 10 | 3 | 0 | 1 | 19 | 40 | 11 | 102 | 285 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 5 | 3 | 9 | 10 | 2 | 0 | 5 | 5 | 49 | 11 | 118 | 326 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 4 | 3 | 8 | 10 | 2 | 0 | 2 | 18 | 42 | 11 | 101 | 289 | 0 | 0 | 0 |
| aggregators, 80 to 90 s | 3 | 2 | 6 | 8 | 3 | 0 | 1 | 40 | 25 | 11 | 86 | 208 | 0 | 0 | 0 |
| aggregators, 90 to 100 s | 4 | 2 | 5 | 8 | 3 | 0 | 4 | 27 | 22 | 26 | 97 | 121 | 0 | 0 | 0 |
| aggregators, 100 to 104 s | 1 | 1 | 2 | 3 | 1 | 0 | 0 | 29 | 8 | 55 | 27 | 35 | 0 | 0 | 0 |
| servers, 0 to 10 s | 7 | 10 | 18 | 31 | 21 | 1 | 0 | 0 | 0 | 12 | 177 | 0 | 160 | 174 | 14 |
| servers, 10 to 20 s | 9 | 9 | 18 | 33 | 24 | 1 | 0 | 0 | 0 | 6 | 199 | 0 | 198 | 199 | 17 |
| servers, 20 to 30 s | 8 | 8 | 18 | 32 | 20 | 1 | 0 | 0 | 0 | 12 | 169 | 0 | 173 | 169 | 16 |
| servers, 30 to 40 s | 8 | 9 | 18 | 32 | 20 | 1 | 0 | 0 | 0 | 11 | 170 | 0 | 166 | 169 | 16 |
| servers, 40 to 50 s | 8 | 8 | 18 | 31 | 20 | 2 | 0 | 0 | 0 | 14 | 164 | 0 | 164 | 163 | 16 |
| servers, 50 to 60 s | 8 | 8 | 18 | 30 | 15 | 2 | 0 | 0 | 0 | 20 | 146 | 0 | 142 | 145 | 14 |
| servers, 60 to 70 s | 8 | 8 | 18 | 31 | 20 | 2 | 0 | 0 | 0 | 13 | 165 | 0 | 162 | 164 | 18 |
| servers, 70 to 80 s | 8 | 8 | 18 | 30 | 15 | 2 | 0 | 0 | 0 | 20 | 150 | 0 | 151 | 150 | 16 |
| servers, 80 to 90 s | 6 | 6 | 14 | 24 | 7 | 3 | 0 | 0 | 0 | 41 | 98 | 0 | 103 | 98 | 10 |
| servers, 90 to 100 s | 5 | 6 | 11 | 15 | 4 | 3 | 0 | 0 | 0 | 56 | 43 | 24 | 71 | 44 | 8 |
| servers, 100 to 104 s | 2 | 2 | 2 | 4 | 2 | 2 | 0 | 0 | 0 | 87 | 7 | 0 | 9 | 7 | 3 |

## faults-restart-after: restart of 250 GB, 127.2 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-after`, scaled from 150 GB, is 53.9 s, and this is **2.36** times that.
The root's plan, transfer and sync took 0.1, 126.8, 0.0 s. For each byte, 1.000 went to or from servers and 0.647 between nodes.
Untimed: 1 s to meet, 7 s to prepare, and 7 s afterwards.
Events: 5 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 14 aggregators | 0.2 | 0.2 | 0.2 | 0.0 |
| transfer: its link has carried all | 16 aggregators | 124.7 | 126.0 | 126.2 | 0.2 |
| transfer: its link has carried all | 19 servers | 124.6 | 124.8 | 124.8 | 0.0 |
| seal: its disk has written all | 12 servers | 104.7 | 125.8 | 127.1 | 1.3 |
| its disk has read all | 19 servers | 124.6 | 124.8 | 124.8 | 0.0 |
| it has returned | 16 aggregators | 127.1 | 127.2 | 127.2 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 266991 | 937 | 55.8 | 580.1 | 1696.9 | 55 | 0.1 to 127.0 |
| `server::ExpectServer` | 19 | 0 | 2.1 | 6.5 | 6.5 | 0 | 5.2 to 5.3 |
| `server::Probe` | 87 | 0 | 2.8 | 24.3 | 24.3 | 0 | 5.2 to 125.7 |
| `server::Read` | 242953 | 1030 | 37.7 | 179.9 | 992.1 | 19 | 0.1 to 126.3 |
| `server::Replicate` | 57 | 0 | 19.1 | 39.6 | 39.6 | 0 | 0.1 to 127.1 |
| a task | 532 | 469925 | 3270 | 40190 | 53850 |  | 0.2 to 127.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 126 s | 6 | 5 | 6 | 11 | 8 | 0 | 1 | 34 | 20 | 11 | 202 | 79 | 0 | 0 | 0 |
| servers, 0 to 125 s | 6 | 5 | 15 | 12 | 5 | 2 | 0 | 0 | 0 | 55 | 0 | 101 | 100 | 0 | 4 |
| catalogs, 0 to 127 s | 3 | 3 | 2 | 2 | 5 | 0 | 0 | 0 | 0 | 85 | 0 | 0 | 0 | 0 | 2 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 15.5, 36.0, 49.7 | 1.02 | 0.81 | 1.13 | 1.35 | 2008 | 16346 | 747 |
| servers | 0.0, 14.2, 14.7 | 0.55 | 0.52 | 1.49 | 0.44 | 1806 | 167 | 272 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 41 | 107 | 363 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m31 | 126.2 | 1.13 | 0.83 | 3 | 22 | 0 | more work |
| aggregator m35 | 126.0 | 0.92 | 0.76 | 0 | 14 | 0 | waiting for others |
| aggregator m38 | 125.7 | 1.01 | 1.88 | 34 | 78 | 0 | waiting for others |
| server m16 | 124.8 | 0.78 | 1.09 | 2 | 29 | 3 | waiting for others |
| server m3 | 124.8 | 0.74 | 1.35 | 5 | 33 | 2 | waiting for others |
| server m7 | 124.7 | 0.87 | 1.00 | 1 | 31 | 3 | waiting for others |

Of the last aggregators: 2 waiting for others, 1 more work.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 125 ms a MB. The slowest are m34 239 (3% stolen), m38 161 (34% stolen), m37 156 (11% stolen).
Requests to the median server take 47 ms a MB. The slowest are m18 54 (17% stolen), m5 53 (9% stolen), m22 53 (15% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 6 | 6 | 6 | 11 | 4 | 0 | 2 | 25 | 21 | 19 | 199 | 60 | 0 | 0 | 0 |
| aggregators, 10 to 20 s | 6 | 5 | 6 | 10 | 8 | 0 | 0 | 34 | 22 | 9 | 196 | 68 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 6 | 5 | 7 | 11 | 8 | 0 | 1 | 28 | 23 | 10 | 224 | 79 | 0 | 0 | 0 |
| aggregators, 30 to 40 s | 6 | 5 | 6 | 11 | 8 | 0 | 0 | 32 | 22 | 10 | 210 | 76 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 6 | 5 | 6 | 11 | 7 | 0 | 0 | 36 | 19 | 10 | 208 | 75 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 5 | 4 | 7 | 11 | 7 | 0 | 0 | 39 | 17 | 9 | 203 | 89 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 5 | 4 | 6 | 11 | 11 | 0 | 0 | 37 | 16 | 10 | 188 | 86 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 5 | 4 | 6 | 11 | 8 | 0 | 0 | 38 | 19 | 9 | 190 | 82 | 0 | 0 | 0 |
| aggregators, 80 to 90 s | 6 | 5 | 6 | 11 | 8 | 0 | 1 | 35 | 19 | 9 | 208 | 78 | 0 | 0 | 0 |
| aggregators, 90 to 100 s | 6 | 5 | 7 | 12 | 8 | 0 | 1 | 33 | 20 | 8 | 225 | 92 | 0 | 0 | 0 |
| aggregators, 100 to 110 s | 6 | 5 | 6 | 11 | 9 | 0 | 0 | 37 | 18 | 8 | 200 | 80 | 0 | 0 | 0 |
| aggregators, 110 to 120 s | 6 | 5 | 7 | 12 | 8 | 0 | 1 | 30 | 23 | 8 | 208 | 83 | 0 | 0 | 0 |
| aggregators, 120 to 127 s | 4 | 3 | 4 | 8 | 6 | 0 | 1 | 28 | 13 | 33 | 124 | 56 | 0 | 0 | 0 |
| servers, 0 to 10 s | 6 | 6 | 17 | 13 | 5 | 3 | 0 | 0 | 0 | 50 | 0 | 112 | 112 | 2 | 6 |
| servers, 10 to 20 s | 6 | 6 | 16 | 12 | 5 | 3 | 0 | 0 | 0 | 53 | 0 | 103 | 103 | 0 | 5 |
| servers, 20 to 30 s | 6 | 6 | 17 | 13 | 6 | 3 | 0 | 0 | 0 | 48 | 0 | 117 | 117 | 0 | 5 |
| servers, 30 to 40 s | 6 | 6 | 16 | 12 | 5 | 3 | 0 | 0 | 0 | 53 | 0 | 108 | 107 | 1 | 5 |
| servers, 40 to 50 s | 6 | 6 | 16 | 12 | 5 | 3 | 0 | 0 | 0 | 53 | 0 | 107 | 107 | 1 | 5 |
| servers, 50 to 60 s | 5 | 5 | 14 | 11 | 4 | 2 | 0 | 0 | 0 | 60 | 0 | 91 | 91 | 0 | 4 |
| servers, 60 to 70 s | 5 | 4 | 12 | 10 | 3 | 2 | 0 | 0 | 0 | 64 | 0 | 83 | 82 | 0 | 3 |
| servers, 70 to 80 s | 5 | 5 | 13 | 11 | 4 | 2 | 0 | 0 | 0 | 60 | 0 | 87 | 87 | 0 | 4 |
| servers, 80 to 90 s | 6 | 6 | 16 | 12 | 4 | 2 | 0 | 0 | 0 | 54 | 0 | 105 | 105 | 0 | 4 |
| servers, 90 to 100 s | 6 | 6 | 16 | 13 | 4 | 2 | 0 | 0 | 0 | 53 | 0 | 107 | 107 | 0 | 5 |
| servers, 100 to 110 s | 6 | 5 | 15 | 12 | 4 | 2 | 0 | 0 | 0 | 57 | 0 | 96 | 96 | 0 | 4 |
| servers, 110 to 120 s | 6 | 5 | 15 | 12 | 6 | 2 | 0 | 0 | 0 | 53 | 0 | 101 | 100 | 0 | 4 |
| servers, 120 to 127 s | 3 | 3 | 9 | 8 | 3 | 1 | 0 | 0 | 0 | 73 | 0 | 54 | 54 | 0 | 2 |

## bare-after: bare of 150 GB, 32.3 s

Records of 16 nodes, 20 servers, 3 catalogs.
That is until the last sender's bytes and parity were synced. 0 began late, and 0 MiB went unconfirmed.
Untimed: 5 s to meet, 2 s to prepare, and 1 s afterwards.
Events: 2 `reclaim`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| transfer: its link has carried all | 16 nodes | 29.9 | 30.4 | 32.3 | 1.9 |
| transfer: its link has carried all | 20 servers | 31.6 | 31.7 | 31.8 | 0.1 |
| seal: its disk has written all | 20 servers | 31.6 | 31.7 | 31.8 | 0.1 |
| it has returned | 16 nodes | 29.8 | 30.3 | 32.3 | 2.0 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 30 s | 0 | 2 | 8 | 6 | 6 | 0 | 0 | 0 | 0 | 78 | 0 | 345 | 0 | 0 | 0 |
| servers, 0 to 32 s | 0 | 8 | 19 | 34 | 29 | 1 | 0 | 0 | 0 | 8 | 265 | 0 | 0 | 265 | 18 |
| catalogs, 0 to 32 s | 3 | 3 | 2 | 2 | 12 | 1 | 0 | 0 | 0 | 76 | 0 | 0 | 0 | 0 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 10.5, 10.6, 10.6 | 0.01 | 0.24 | 1.14 | 0.88 | 3172 | 2410 | 247 |
| servers | 6.2, 8.0, 12.6 | 0.02 | 0.30 | 0.73 | 1.10 | 63 | 196 | 268 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 51 | 107 | 324 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m38 | 32.3 | 1.00 | 3.75 | 50 | 69 | 0 | waiting for others |
| node m37 | 30.4 | 1.00 | 1.19 | 5 | 24 | 0 | waiting for others |
| node m31 | 30.4 | 1.00 | 0.83 | 1 | 21 | 0 | waiting for others |
| server m8 | 31.8 | 0.82 | 1.29 | 29 | 35 | 8 | waiting for others |
| server m22 | 31.7 | 0.81 | 1.25 | 30 | 51 | 5 | waiting for others |
| server m21 | 31.7 | 0.82 | 1.26 | 31 | 40 | 8 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 0 | 2 | 8 | 6 | 7 | 0 | 0 | 0 | 0 | 78 | 0 | 334 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 0 | 2 | 8 | 6 | 6 | 0 | 0 | 0 | 0 | 78 | 0 | 353 | 0 | 0 | 0 |
| nodes, 20 to 30 s | 0 | 2 | 9 | 6 | 6 | 0 | 0 | 0 | 0 | 78 | 0 | 357 | 0 | 0 | 0 |
| nodes, 30 to 32 s | 0 | 0 | 1 | 1 | 3 | 0 | 0 | 0 | 0 | 95 | 0 | 44 | 0 | 0 | 0 |
| servers, 0 to 10 s | 0 | 9 | 20 | 36 | 31 | 0 | 0 | 0 | 0 | 4 | 266 | 0 | 0 | 265 | 21 |
| servers, 10 to 20 s | 0 | 8 | 20 | 36 | 31 | 0 | 0 | 0 | 0 | 4 | 282 | 0 | 0 | 282 | 18 |
| servers, 20 to 30 s | 0 | 8 | 20 | 36 | 30 | 0 | 0 | 0 | 0 | 5 | 287 | 0 | 0 | 287 | 19 |
| servers, 30 to 32 s | 0 | 2 | 7 | 12 | 4 | 9 | 0 | 0 | 0 | 66 | 39 | 0 | 0 | 40 | 12 |

## in-job-after: save of 250 GB, 79.8 s

Records of 16 nodes, 20 servers, 3 catalogs.
The limit by `bare-after`, scaled from 150 GB, is 53.9 s, and this is **1.48** times that.
The root's plan, transfer and sync took 0.2, 79.1, 0.3 s. For each byte, 1.155 went to or from servers and 0.000 between nodes.
Untimed: 2 s to meet, 15 s to prepare, and 3 s afterwards.
Events: 3 `reclaim`, 1 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 nodes | 0.4 | 0.5 | 0.8 | 0.2 |
| transfer: its link has carried all | 16 nodes | 76.2 | 77.3 | 79.4 | 2.1 |
| transfer: its link has carried all | 20 servers | 78.5 | 78.6 | 78.7 | 0.0 |
| seal: its disk has written all | 20 servers | 78.6 | 78.8 | 78.8 | 0.1 |
| read-back: its disk has read all | 20 servers | 79.6 | 79.7 | 79.7 | 0.0 |
| commit: its ranks have returned | 16 nodes | 79.8 | 79.8 | 79.8 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 20 | 0 | 8.3 | 17.3 | 17.3 | 0 | 79.6 to 79.7 |
| `server::ExpectServer` | 1056 | 0 | 23.2 | 208.2 | 777.4 | 0 | 0.2 to 74.1 |
| `server::Probe` | 7673 | 0 | 121.7 | 857.0 | 2764.1 | 1355 | 1.3 to 77.6 |
| `server::ReadBack` | 20 | 0 | 55.8 | 82.4 | 82.4 | 0 | 79.6 to 79.6 |
| `server::Replicate` | 40 | 0 | 28.2 | 53.1 | 53.1 | 0 | 0.2 to 79.8 |
| `server::Seal` | 20 | 0 | 74.7 | 121.7 | 121.7 | 0 | 79.4 to 79.6 |
| `server::TimeWrites` | 20 | 0 | 2.7 | 4.4 | 4.4 | 0 | 79.4 to 79.4 |
| `server::Write` | 278629 | 1036 | 208.2 | 992.1 | 3199.7 | 6678 | 0.2 to 79.4 |
| a task | 264 | 946970 | 18250 | 34080 | 35260 |  | 0.3 to 79.4 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 77 s | 4 | 3 | 5 | 4 | 6 | 0 | 77 | 0 | 0 | 1 | 0 | 235 | 0 | 0 | 0 |
| servers, 0 to 79 s | 8 | 9 | 17 | 31 | 24 | 1 | 0 | 0 | 0 | 8 | 184 | 0 | 179 | 181 | 19 |
| catalogs, 0 to 80 s | 4 | 4 | 3 | 3 | 12 | 1 | 0 | 0 | 0 | 74 | 0 | 0 | 0 | 0 | 4 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 17.9, 18.2, 18.6 | 0.90 | 0.55 | 1.15 | 1.28 | 7458 | 16288 | 700 |
| servers | 11.6, 14.8, 15.7 | 0.47 | 0.48 | 0.95 | 1.31 | 188 | 254 | 303 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 117 | 111 | 360 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m38 | 79.4 | 0.99 | 3.64 | 47 | 77 | 0 | waiting for others |
| node m27 | 77.3 | 1.01 | 1.57 | 7 | 36 | 0 | waiting for others |
| node m33 | 77.1 | 1.01 | 0.99 | 1 | 18 | 0 | waiting for others |
| server m8 | 78.7 | 0.83 | 1.26 | 27 | 49 | 12 | waiting for others |
| server m3 | 78.6 | 0.85 | 1.20 | 26 | 45 | 14 | waiting for others |
| server m21 | 78.6 | 0.79 | 1.32 | 29 | 62 | 7 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median server take 313 ms a MB. The slowest are m21 451 (29% stolen), m8 435 (26% stolen), m3 429 (25% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 4 | 4 | 5 | 4 | 6 | 0 | 74 | 0 | 0 | 3 | 0 | 210 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 4 | 3 | 5 | 3 | 8 | 0 | 77 | 0 | 0 | 0 | 0 | 236 | 0 | 0 | 0 |
| nodes, 20 to 30 s | 4 | 2 | 6 | 4 | 6 | 0 | 78 | 0 | 0 | 0 | 0 | 241 | 0 | 0 | 0 |
| nodes, 30 to 40 s | 4 | 2 | 5 | 4 | 6 | 0 | 79 | 0 | 0 | 0 | 0 | 234 | 0 | 0 | 0 |
| nodes, 40 to 50 s | 4 | 2 | 5 | 4 | 5 | 0 | 80 | 0 | 0 | 0 | 0 | 236 | 0 | 0 | 0 |
| nodes, 50 to 60 s | 5 | 2 | 5 | 4 | 4 | 0 | 80 | 0 | 0 | 0 | 0 | 247 | 0 | 0 | 0 |
| nodes, 60 to 70 s | 4 | 2 | 6 | 4 | 6 | 0 | 78 | 0 | 0 | 0 | 0 | 246 | 0 | 0 | 0 |
| nodes, 70 to 80 s | 3 | 2 | 4 | 3 | 6 | 0 | 52 | 0 | 0 | 30 | 0 | 176 | 0 | 0 | 0 |
| servers, 0 to 10 s | 8 | 9 | 18 | 31 | 22 | 1 | 0 | 0 | 0 | 12 | 166 | 0 | 134 | 158 | 17 |
| servers, 10 to 20 s | 9 | 9 | 18 | 32 | 24 | 1 | 0 | 0 | 0 | 8 | 187 | 0 | 185 | 185 | 18 |
| servers, 20 to 30 s | 9 | 9 | 18 | 32 | 25 | 1 | 0 | 0 | 0 | 7 | 192 | 0 | 184 | 188 | 17 |
| servers, 30 to 40 s | 9 | 9 | 17 | 32 | 26 | 1 | 0 | 0 | 0 | 6 | 186 | 0 | 177 | 182 | 17 |
| servers, 40 to 50 s | 9 | 9 | 17 | 32 | 25 | 1 | 0 | 0 | 0 | 7 | 188 | 0 | 183 | 185 | 18 |
| servers, 50 to 60 s | 9 | 9 | 18 | 32 | 25 | 2 | 0 | 0 | 0 | 5 | 197 | 0 | 189 | 193 | 20 |
| servers, 60 to 70 s | 9 | 9 | 18 | 32 | 25 | 2 | 0 | 0 | 0 | 6 | 195 | 0 | 190 | 193 | 20 |
| servers, 70 to 80 s | 8 | 8 | 14 | 26 | 18 | 2 | 0 | 0 | 0 | 23 | 140 | 0 | 180 | 141 | 20 |

## in-job-restart-after: restart of 250 GB, 80.8 s

Records of 16 nodes, 20 servers, 3 catalogs.
The limit by `bare-after`, scaled from 150 GB, is 53.9 s, and this is **1.50** times that.
The root's plan, transfer and sync took 0.1, 80.4, 0.0 s. For each byte, 1.000 went to or from servers and 0.033 between nodes.
Untimed: 1 s to meet, 12 s to prepare, and 5 s afterwards.
Events: 5 `revocation`, 4 `reclaim`, 1 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 nodes | 0.3 | 0.3 | 0.3 | 0.0 |
| transfer: its link has carried all | 16 nodes | 70.9 | 80.2 | 80.4 | 0.2 |
| transfer: its link has carried all | 20 servers | 78.0 | 78.2 | 78.3 | 0.2 |
| seal: its disk has written all | 3 servers | 62.2 | 71.2 | 71.2 | 0.0 |
| its disk has read all | 20 servers | 78.0 | 78.1 | 78.3 | 0.2 |
| it has returned | 15 nodes | 80.8 | 80.8 | 80.8 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 31134 | 275 | 11.1 | 1148.5 | 1781.7 | 43 | 0.1 to 80.6 |
| `post::Relay` | 17647 | 1 | 17.3 | 373.9 | 1539.1 | 1 | 0.1 to 78.9 |
| `server::ExpectServer` | 733 | 0 | 12.9 | 253.1 | 373.9 | 0 | 0.1 to 70.8 |
| `server::Probe` | 1084 | 0 | 121.7 | 552.5 | 857.0 | 169 | 2.2 to 77.4 |
| `server::Read` | 243423 | 1029 | 58.6 | 899.9 | 1696.9 | 1008 | 0.1 to 80.2 |
| `server::Replicate` | 60 | 0 | 23.2 | 48.2 | 48.2 | 0 | 0.1 to 80.8 |
| a task | 705 | 354610 | 3320 | 19680 | 21600 |  | 0.2 to 80.7 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 80 s | 4 | 3 | 5 | 10 | 11 | 0 | 46 | 4 | 6 | 11 | 203 | 7 | 0 | 0 | 0 |
| servers, 0 to 78 s | 8 | 8 | 22 | 16 | 14 | 2 | 0 | 0 | 0 | 31 | 0 | 161 | 160 | 0 | 8 |
| catalogs, 0 to 81 s | 3 | 4 | 2 | 2 | 13 | 1 | 0 | 0 | 0 | 75 | 0 | 0 | 0 | 0 | 4 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 15.7, 16.8, 18.4 | 0.89 | 0.62 | 1.20 | 2.65 | 240 | 16383 | 729 |
| servers | 7.2, 12.9, 15.6 | 0.50 | 0.49 | 1.33 | 0.86 | 2539 | 256 | 302 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 65 | 110 | 362 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| node m31 | 80.4 | 1.10 | 0.83 | 2 | 11 | 0 | waiting for others |
| node m38 | 80.2 | 0.95 | 3.14 | 55 | 80 | 0 | waiting for others |
| node m30 | 80.1 | 0.96 | 2.74 | 44 | 63 | 0 | waiting for others |
| server m22 | 78.3 | 0.72 | 1.13 | 10 | 16 | 1 | waiting for others |
| server m15 | 78.3 | 0.97 | 0.82 | 9 | 11 | 1 | waiting for others |
| server m8 | 78.2 | 0.61 | 1.10 | 2 | 8 | 1 | waiting for others |

Of the last nodes: 3 waiting for others.
Of the last servers: 3 waiting for others.
Requests to the median node take 77 ms a MB. The slowest are m38 401 (55% stolen), m26 292 (28% stolen), m30 182 (44% stolen).
Requests to the median server take 99 ms a MB. The slowest are m13 436 (20% stolen), m7 388 (17% stolen), m9 259 (18% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nodes, 0 to 10 s | 5 | 5 | 6 | 12 | 12 | 0 | 48 | 0 | 5 | 8 | 222 | 3 | 0 | 0 | 0 |
| nodes, 10 to 20 s | 3 | 2 | 5 | 10 | 11 | 0 | 64 | 0 | 3 | 0 | 210 | 1 | 0 | 0 | 0 |
| nodes, 20 to 30 s | 4 | 3 | 6 | 13 | 12 | 0 | 59 | 0 | 4 | 0 | 244 | 1 | 0 | 0 | 0 |
| nodes, 30 to 40 s | 4 | 2 | 6 | 13 | 14 | 0 | 59 | 0 | 3 | 0 | 241 | 1 | 0 | 0 | 0 |
| nodes, 40 to 50 s | 4 | 3 | 5 | 11 | 14 | 0 | 58 | 0 | 5 | 0 | 223 | 1 | 0 | 0 | 0 |
| nodes, 50 to 60 s | 4 | 3 | 6 | 12 | 12 | 0 | 58 | 0 | 6 | 0 | 238 | 2 | 0 | 0 | 0 |
| nodes, 60 to 70 s | 4 | 3 | 5 | 11 | 8 | 0 | 22 | 11 | 22 | 13 | 208 | 29 | 0 | 0 | 0 |
| nodes, 70 to 80 s | 1 | 1 | 1 | 3 | 6 | 0 | 1 | 21 | 4 | 62 | 39 | 18 | 0 | 0 | 0 |
| nodes, 80 to 81 s | 1 | 1 | 1 | 2 | 3 | 0 | 0 | 4 | 1 | 89 | 8 | 6 | 0 | 0 | 0 |
| servers, 0 to 10 s | 9 | 9 | 23 | 16 | 18 | 2 | 0 | 0 | 0 | 23 | 0 | 176 | 175 | 0 | 10 |
| servers, 10 to 20 s | 9 | 8 | 23 | 17 | 12 | 2 | 0 | 0 | 0 | 30 | 0 | 167 | 167 | 0 | 8 |
| servers, 20 to 30 s | 10 | 10 | 26 | 18 | 18 | 2 | 0 | 0 | 0 | 17 | 0 | 195 | 195 | 0 | 10 |
| servers, 30 to 40 s | 9 | 10 | 26 | 18 | 20 | 1 | 0 | 0 | 0 | 16 | 0 | 193 | 192 | 0 | 10 |
| servers, 40 to 50 s | 9 | 9 | 24 | 18 | 14 | 2 | 0 | 0 | 0 | 24 | 0 | 178 | 177 | 0 | 9 |
| servers, 50 to 60 s | 10 | 9 | 25 | 19 | 15 | 2 | 0 | 0 | 0 | 20 | 0 | 190 | 189 | 0 | 10 |
| servers, 60 to 70 s | 7 | 7 | 19 | 15 | 11 | 2 | 0 | 0 | 0 | 39 | 0 | 144 | 143 | 0 | 7 |
| servers, 70 to 80 s | 1 | 1 | 3 | 4 | 2 | 1 | 0 | 0 | 0 | 89 | 0 | 17 | 17 | 0 | 1 |
| servers, 80 to 81 s | 1 | 0 | 1 | 2 | 1 | 1 | 0 | 0 | 0 | 95 | 0 | 2 | 2 | 0 | 1 |

## faults-old: save of 250 GB, 114.0 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-after`, scaled from 150 GB, is 53.9 s, and this is **2.12** times that.
The root's plan, transfer and sync took 0.2, 100.5, 12.9 s. For each byte, 1.156 went to or from servers and 0.601 between nodes.
Untimed: 6 s to meet, 15 s to prepare, and 4 s afterwards.
Events: 25 `revocation`, 2 `reclaim`, 1 `maintenance_owner`, 1 `late_entry`, 1 `rebuild`.
lose-server on m13 after 40.8 s.
kill-aggregator on m27 after 15.8 s.
pause-aggregator on m34 after 23.8 s.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 16 aggregators | 0.6 | 0.9 | 1.3 | 0.4 |
| transfer: its link has carried all | 16 aggregators | 98.0 | 101.0 | 101.0 | 0.0 |
| transfer: its link has carried all | 20 servers | 100.0 | 101.0 | 101.1 | 0.0 |
| seal: its disk has written all | 20 servers | 108.1 | 109.2 | 109.6 | 0.4 |
| read-back: its disk has read all | 20 servers | 108.5 | 109.7 | 109.9 | 0.3 |
| commit: its ranks have returned | 16 aggregators | 113.9 | 114.0 | 114.0 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server::Confirm` | 19 | 0 | 10.6 | 21.0 | 21.0 | 0 | 113.8 to 113.8 |
| `server::Delete` | 134 | 0 | 7.9 | 307.6 | 373.9 | 0 | 16.1 to 113.2 |
| `server::ExpectServer` | 381 | 0 | 14.9 | 198.3 | 293.0 | 0 | 0.5 to 50.0 |
| `server::Fence` | 230 | 0 | 3.3 | 115.9 | 208.2 | 0 | 15.9 to 113.7 |
| `server::Inventory` | 192 | 0 | 3.5 | 53.1 | 148.0 | 0 | 16.1 to 113.2 |
| `server::Probe` | 1715 | 0 | 28.2 | 412.3 | 899.9 | 23 | 1.7 to 113.2 |
| `server::Read` | 149 | 12 | 3.6 | 86.5 | 140.9 | 0 | 101.0 to 109.6 |
| `server::ReadBack` | 19 | 0 | 50.6 | 86.5 | 86.5 | 0 | 113.7 to 113.8 |
| `server::Replicate` | 39 | 0 | 32.6 | 45.9 | 45.9 | 0 | 0.3 to 114.0 |
| `server::Seal` | 19 | 0 | 105.2 | 155.4 | 155.4 | 0 | 101.0 to 101.1 |
| `server::SealOwn` | 2307 | 0 | 4.9 | 140.9 | 339.2 | 2 | 101.7 to 113.7 |
| `server::TimeWrites` | 19 | 0 | 3.1 | 5.6 | 5.6 | 0 | 101.0 to 101.0 |
| `server::Write` | 284194 | 1030 | 50.6 | 392.6 | 2062.6 | 1530 | 0.5 to 113.7 |
| `share::Pull` | 12097 | 12721 | 307.6 | 2632.4 | 4083.8 | 90 | 0.5 to 113.7 |
| a task | 508 | 492126 | 3900 | 31050 | 47960 |  | 0.5 to 113.7 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 101 s | 4 | 3 | 7 | 8 | 8 | 0 | 5 | 16 | 37 | 13 | 81 | 259 | 0 | 1 | 0 |
| servers, 0 to 101 s | 7 | 8 | 16 | 29 | 16 | 2 | 0 | 0 | 0 | 22 | 142 | 0 | 141 | 142 | 17 |
| catalogs, 0 to 114 s | 4 | 4 | 3 | 2 | 11 | 1 | 0 | 0 | 0 | 76 | 0 | 0 | 0 | 2 | 4 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 20.5, 37.6, 49.8 | 0.64 | 0.44 | 1.08 | 1.20 | 2597 | 16271 | 603 |
| servers | 6.3, 15.5, 15.7 | 0.53 | 0.56 | 1.14 | 1.10 | 52 | 172 | 273 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 140 | 104 | 345 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m34 | 101.0 | 0.53 | 0.88 | 1 | 1 | 0 | a fault |
| aggregator m26 | 101.0 | 1.01 | 1.10 | 9 | 45 | 0 | waiting for others |
| aggregator m38 | 100.9 | 0.83 | 2.87 | 46 | 58 | 0 | waiting for others |
| server m3 | 101.1 | 0.91 | 1.16 | 18 | 23 | 3 | waiting for others |
| server m4 | 101.1 | 0.90 | 1.18 | 27 | 44 | 4 | waiting for others |
| server m21 | 101.0 | 0.87 | 1.23 | 22 | 30 | 3 | waiting for others |

Of the last aggregators: 2 waiting for others, 1 a fault.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 37 ms a MB. The slowest are m38 93 (44% stolen), m23 78 (7% stolen), m35 76 (6% stolen).
Requests to the median server take 75 ms a MB. The slowest are m13 133 (9% stolen), m21 108 (20% stolen), m8 103 (18% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 4 | 4 | 6 | 6 | 7 | 0 | 27 | 1 | 39 | 5 | 40 | 253 | 0 | 0 | 0 |
| aggregators, 10 to 20 s | 5 | 3 | 9 | 9 | 6 | 0 | 8 | 2 | 56 | 2 | 88 | 333 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 5 | 3 | 9 | 9 | 6 | 0 | 1 | 16 | 44 | 8 | 97 | 306 | 0 | 0 | 0 |
| aggregators, 30 to 40 s | 4 | 3 | 8 | 9 | 6 | 0 | 0 | 26 | 34 | 10 | 94 | 269 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 4 | 3 | 8 | 9 | 8 | 0 | 3 | 11 | 44 | 11 | 81 | 273 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 5 | 3 | 8 | 8 | 9 | 0 | 5 | 13 | 38 | 11 | 84 | 276 | 0 | 3 | 0 |
| aggregators, 60 to 70 s | 5 | 3 | 8 | 10 | 10 | 0 | 2 | 10 | 41 | 11 | 104 | 302 | 0 | 4 | 0 |
| aggregators, 70 to 80 s | 5 | 3 | 8 | 9 | 10 | 0 | 1 | 13 | 40 | 11 | 101 | 282 | 0 | 0 | 0 |
| aggregators, 80 to 90 s | 4 | 3 | 7 | 8 | 11 | 0 | 0 | 31 | 25 | 11 | 81 | 219 | 0 | 0 | 0 |
| aggregators, 90 to 100 s | 2 | 1 | 4 | 5 | 7 | 0 | 0 | 34 | 8 | 39 | 47 | 104 | 0 | 0 | 0 |
| aggregators, 100 to 110 s | 4 | 3 | 5 | 7 | 6 | 0 | 3 | 33 | 19 | 21 | 74 | 116 | 0 | 0 | 0 |
| aggregators, 110 to 114 s | 1 | 1 | 1 | 2 | 2 | 0 | 0 | 24 | 2 | 67 | 11 | 14 | 0 | 0 | 0 |
| servers, 0 to 10 s | 8 | 10 | 16 | 30 | 22 | 1 | 0 | 0 | 0 | 12 | 169 | 0 | 154 | 167 | 20 |
| servers, 10 to 20 s | 9 | 9 | 18 | 33 | 26 | 1 | 0 | 0 | 0 | 4 | 196 | 0 | 192 | 194 | 25 |
| servers, 20 to 30 s | 8 | 9 | 18 | 32 | 19 | 2 | 0 | 0 | 0 | 13 | 166 | 0 | 174 | 167 | 20 |
| servers, 30 to 40 s | 8 | 8 | 18 | 31 | 14 | 2 | 0 | 0 | 0 | 19 | 140 | 0 | 139 | 140 | 14 |
| servers, 40 to 50 s | 8 | 8 | 17 | 31 | 18 | 2 | 0 | 0 | 0 | 16 | 153 | 0 | 148 | 152 | 16 |
| servers, 50 to 60 s | 8 | 8 | 17 | 30 | 17 | 2 | 0 | 0 | 0 | 18 | 153 | 0 | 153 | 152 | 16 |
| servers, 60 to 70 s | 8 | 8 | 17 | 31 | 19 | 2 | 0 | 0 | 0 | 15 | 157 | 0 | 156 | 157 | 17 |
| servers, 70 to 80 s | 8 | 8 | 17 | 30 | 15 | 3 | 0 | 0 | 0 | 21 | 144 | 0 | 142 | 144 | 19 |
| servers, 80 to 90 s | 7 | 7 | 16 | 27 | 8 | 4 | 0 | 0 | 0 | 33 | 110 | 0 | 113 | 110 | 14 |
| servers, 90 to 100 s | 3 | 3 | 9 | 15 | 2 | 3 | 0 | 0 | 0 | 65 | 45 | 0 | 51 | 46 | 6 |
| servers, 100 to 110 s | 3 | 4 | 6 | 11 | 3 | 2 | 0 | 0 | 0 | 72 | 34 | 0 | 34 | 34 | 5 |
| servers, 110 to 114 s | 1 | 1 | 1 | 3 | 1 | 1 | 0 | 0 | 0 | 92 | 2 | 0 | 4 | 2 | 1 |

## faults-restart-old: restart of 250 GB, 167.8 s

Records of 16 aggregators, 20 servers, 3 catalogs.
The limit by `bare-after`, scaled from 150 GB, is 53.9 s, and this is **3.11** times that.
The root's plan, transfer and sync took 2.0, 165.4, 0.0 s. For each byte, 1.000 went to or from servers and 0.569 between nodes.
Untimed: 2 s to meet, 10 s to prepare, and 5 s afterwards.
Events: 25 `revocation`, 4 `reclaim`, 2 `late_entry`.

| seconds until | of | half | 90% | the last | tail |
| --- | --- | --- | --- | --- | --- |
| plan: its first request for bulk data is sent | 14 aggregators | 0.3 | 0.3 | 0.3 | 0.0 |
| transfer: its link has carried all | 16 aggregators | 164.2 | 166.6 | 167.0 | 0.4 |
| transfer: its link has carried all | 19 servers | 165.1 | 165.2 | 165.2 | 0.0 |
| seal: its disk has written all | 4 servers | 155.9 | 165.4 | 165.4 | 0.0 |
| its disk has read all | 19 servers | 165.1 | 165.1 | 165.2 | 0.0 |
| it has returned | 16 aggregators | 167.7 | 167.8 | 167.8 | 0.0 |

| request | count | KB | typical, ms | slowest 1% | slowest | given up | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `post::HandOver` | 273460 | 938 | 36.0 | 777.4 | 1329.6 | 291 | 0.1 to 167.5 |
| `server::ExpectServer` | 97 | 0 | 74.7 | 339.2 | 339.2 | 0 | 2.6 to 161.3 |
| `server::Probe` | 2390 | 0 | 39.6 | 412.3 | 740.3 | 53 | 2.6 to 166.3 |
| `server::Read` | 255376 | 1008 | 37.7 | 339.2 | 992.1 | 5714 | 0.1 to 167.4 |
| `server::Replicate` | 57 | 0 | 31.1 | 43.7 | 43.7 | 0 | 0.1 to 167.7 |
| a task | 448 | 558036 | 5750 | 46490 | 56710 |  | 0.2 to 167.5 |

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 167 s | 4 | 4 | 5 | 9 | 8 | 0 | 6 | 32 | 15 | 16 | 153 | 55 | 0 | 0 | 0 |
| servers, 0 to 165 s | 4 | 5 | 13 | 10 | 7 | 2 | 0 | 0 | 0 | 59 | 0 | 79 | 79 | 0 | 4 |
| catalogs, 0 to 168 s | 3 | 3 | 2 | 2 | 10 | 0 | 0 | 0 | 0 | 79 | 0 | 0 | 0 | 0 | 3 |

| whole call | GB on a link: least, median, most | processor s a GB: own code | its system calls | tunnel | stolen | segments resent | most MB of memory | most connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators | 15.5, 34.4, 56.1 | 1.07 | 0.86 | 1.23 | 1.87 | 974 | 16369 | 749 |
| servers | 0.0, 14.3, 15.3 | 0.55 | 0.59 | 1.61 | 0.91 | 1922 | 176 | 271 |
| catalogs | 0.0, 0.0, 0.0 |  |  |  |  | 117 | 109 | 349 |

| the last | done at | bytes, over the median | processor a byte, likewise | stolen, % | in the tail: busy, % | disk busy, % | why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aggregator m30 | 167.0 | 0.87 | 1.06 | 4 | 32 | 0 | waiting for others |
| aggregator m29 | 166.6 | 1.01 | 1.81 | 25 | 44 | 0 | waiting for others |
| aggregator m32 | 166.4 | 1.63 | 0.75 | 9 | 40 | 0 | more work |
| server m21 | 165.2 | 0.77 | 1.34 | 10 | 38 | 3 | waiting for others |
| server m11 | 165.2 | 1.07 | 1.17 | 23 | 50 | 5 | waiting for others |
| server m18 | 165.1 | 1.06 | 1.04 | 11 | 26 | 2 | waiting for others |

Of the last aggregators: 2 waiting for others, 1 more work.
Of the last servers: 3 waiting for others.
Requests to the median aggregator take 184 ms a MB. The slowest are m27 306 (4% stolen), m29 257 (25% stolen), m34 242 (1% stolen).
Requests to the median server take 59 ms a MB. The slowest are m14 99 (6% stolen), m16 91 (8% stolen), m3 82 (6% stolen).

| mean % | own code | its system calls | tunnel | other | stolen | waits: its disk | servers | nodes | both | to be asked | MB/s in | out | read | written | disk busy, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| aggregators, 0 to 10 s | 7 | 6 | 5 | 10 | 5 | 0 | 32 | 0 | 12 | 23 | 187 | 1 | 0 | 0 | 0 |
| aggregators, 10 to 20 s | 7 | 6 | 5 | 11 | 6 | 0 | 34 | 0 | 18 | 12 | 225 | 5 | 0 | 0 | 0 |
| aggregators, 20 to 30 s | 5 | 4 | 6 | 10 | 11 | 0 | 1 | 37 | 18 | 9 | 169 | 65 | 0 | 0 | 0 |
| aggregators, 30 to 40 s | 4 | 3 | 5 | 10 | 9 | 0 | 0 | 47 | 13 | 10 | 145 | 72 | 0 | 0 | 0 |
| aggregators, 40 to 50 s | 4 | 3 | 5 | 10 | 10 | 0 | 0 | 47 | 13 | 10 | 137 | 69 | 0 | 0 | 0 |
| aggregators, 50 to 60 s | 3 | 3 | 5 | 8 | 12 | 0 | 0 | 48 | 11 | 10 | 125 | 62 | 0 | 0 | 0 |
| aggregators, 60 to 70 s | 4 | 3 | 5 | 9 | 10 | 0 | 0 | 45 | 13 | 10 | 140 | 70 | 0 | 0 | 0 |
| aggregators, 70 to 80 s | 4 | 3 | 5 | 9 | 10 | 0 | 0 | 45 | 13 | 10 | 136 | 68 | 0 | 0 | 0 |
| aggregators, 80 to 90 s | 4 | 3 | 5 | 9 | 11 | 0 | 0 | 40 | 17 | 9 | 140 | 69 | 0 | 0 | 0 |
| aggregators, 90 to 100 s | 4 | 3 | 5 | 9 | 10 | 0 | 1 | 42 | 12 | 14 | 135 | 66 | 0 | 0 | 0 |
| aggregators, 100 to 110 s | 1 | 1 | 2 | 4 | 5 | 0 | 0 | 22 | 5 | 59 | 47 | 24 | 0 | 0 | 0 |
| aggregators, 110 to 120 s | 6 | 5 | 4 | 8 | 5 | 0 | 24 | 3 | 10 | 35 | 157 | 4 | 0 | 0 | 0 |
| aggregators, 120 to 130 s | 7 | 6 | 6 | 11 | 8 | 0 | 11 | 21 | 21 | 9 | 215 | 50 | 0 | 0 | 0 |
| aggregators, 130 to 140 s | 5 | 4 | 7 | 11 | 5 | 0 | 0 | 44 | 16 | 9 | 185 | 93 | 0 | 0 | 0 |
| aggregators, 140 to 150 s | 5 | 3 | 7 | 11 | 6 | 0 | 0 | 39 | 21 | 9 | 180 | 90 | 0 | 0 | 0 |
| aggregators, 150 to 160 s | 5 | 3 | 6 | 10 | 5 | 0 | 1 | 36 | 26 | 9 | 161 | 76 | 0 | 0 | 0 |
| aggregators, 160 to 168 s | 2 | 2 | 3 | 5 | 4 | 0 | 1 | 28 | 11 | 45 | 77 | 35 | 0 | 0 | 0 |
| servers, 0 to 10 s | 8 | 9 | 23 | 14 | 16 | 1 | 0 | 0 | 0 | 29 | 0 | 149 | 150 | 0 | 8 |
| servers, 10 to 20 s | 9 | 11 | 26 | 16 | 18 | 2 | 0 | 0 | 0 | 18 | 0 | 176 | 176 | 0 | 10 |
| servers, 20 to 30 s | 5 | 5 | 13 | 10 | 8 | 2 | 0 | 0 | 0 | 57 | 0 | 83 | 83 | 0 | 4 |
| servers, 30 to 40 s | 3 | 3 | 10 | 8 | 5 | 2 | 0 | 0 | 0 | 68 | 0 | 59 | 59 | 0 | 3 |
| servers, 40 to 50 s | 3 | 3 | 10 | 8 | 4 | 2 | 0 | 0 | 0 | 70 | 0 | 55 | 55 | 0 | 3 |
| servers, 50 to 60 s | 3 | 3 | 9 | 8 | 3 | 2 | 0 | 0 | 0 | 72 | 0 | 50 | 50 | 0 | 3 |
| servers, 60 to 70 s | 3 | 3 | 10 | 8 | 4 | 2 | 0 | 0 | 0 | 69 | 0 | 56 | 56 | 0 | 3 |
| servers, 70 to 80 s | 3 | 3 | 10 | 8 | 5 | 2 | 0 | 0 | 0 | 68 | 0 | 55 | 55 | 0 | 3 |
| servers, 80 to 90 s | 3 | 3 | 10 | 8 | 4 | 2 | 0 | 0 | 0 | 68 | 0 | 56 | 56 | 0 | 3 |
| servers, 90 to 100 s | 3 | 3 | 10 | 8 | 4 | 2 | 0 | 0 | 0 | 70 | 0 | 55 | 55 | 0 | 3 |
| servers, 100 to 110 s | 1 | 1 | 4 | 4 | 3 | 1 | 0 | 0 | 0 | 86 | 0 | 18 | 18 | 0 | 1 |
| servers, 110 to 120 s | 6 | 7 | 18 | 12 | 14 | 1 | 0 | 0 | 0 | 43 | 0 | 124 | 124 | 0 | 7 |
| servers, 120 to 130 s | 7 | 8 | 19 | 14 | 10 | 2 | 0 | 0 | 0 | 40 | 0 | 132 | 132 | 0 | 6 |
| servers, 130 to 140 s | 4 | 4 | 12 | 10 | 5 | 2 | 0 | 0 | 0 | 63 | 0 | 75 | 75 | 0 | 3 |
| servers, 140 to 150 s | 4 | 4 | 12 | 10 | 6 | 2 | 0 | 0 | 0 | 62 | 0 | 73 | 73 | 0 | 4 |
| servers, 150 to 160 s | 4 | 4 | 12 | 9 | 7 | 2 | 0 | 0 | 0 | 62 | 0 | 68 | 68 | 0 | 4 |
| servers, 160 to 168 s | 2 | 2 | 6 | 6 | 6 | 1 | 0 | 0 | 0 | 76 | 0 | 34 | 34 | 0 | 2 |
