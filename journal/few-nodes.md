# A restart on another grid, among a few nodes

## The problem

In memory, on one machine that plays six or eight nodes, a restart on another grid took 2.3 to 2.6 times as long as `--method plain`. The aim was 1.5.

The first guess was that the pipeline waits. It does not: 26 to 28 of the 32 virtual cores were busy. So the time is that of the work for each byte, and only less work shortens it.

| passes over a byte | copies | checksums | ciphers | processor s/GB, measured |
| --- | ---: | ---: | ---: | ---: |
| a folder, `plain` | 2 | 0 | 0 | 1.5 |
| by ranges: read 1.11 times, put into a window, and 76% packed and sent to another node | 6.2 | 2.6 | 1.5 | 4.0 |
| scattered: read once, into a slot, and 4% sent | 2.1 | 1.1 | 0.1 | 2.1 |
| servers, `plain`: one hop | 5 | 2 | 2 | 3.3 |
| servers, through separate aggregators: two hops | 10 | 4 | 4 | 7.2 |

A cell is a range of the file, and every node wants some of it. A part of one rank's segment is mostly wanted by one node, if both grids are made of blocks.
[Scattering](one-restart.md) finds that node, but was used only with more than 16 nodes. That threshold had been set before surveys existed.

## What each change gains

An idle machine of 32 virtual cores (Zen 3) ran `sheaf bench --saves 1` with the `quick` profile, and settings for trials chose the code in turn. Each figure is one restart, in milliseconds. There are 32 ranks unless a row says otherwise.

### Scattering among few nodes

| | by ranges | scattered | bytes between nodes for each restored |
| --- | --- | --- | --- |
| `cirrus`, 6 nodes: 6 GB | 1,013, 989 | **621, 628** | 0.76 to 0.04 |
| 1.2 GB | 299, 311, 301 | **220, 210, 219** | 0.79 to 0.04 |
| 200 MB | 71, 66, 69 | **58, 58, 49** | 0.78 to 0.11 |
| 60 MB | 245, 39, 39 | 35, 34, 31 | 0.79 to 0.12 |
| 2 GB on the disk | 798, 838 | **619, 575** | 0.77 to 0.03 |
| 2 GB after three saves of 2% | 371, 365 | **282, 263** | 0.77 to 0.10 |
| 4 GB, 24 ranks shuffled over 12 nodes | 744 | **449** | 0.88 to 0.07 |
| 4 GB on 19 servers, 8 nodes | 1,121 | **761** | 0.81 to 0.04 |
| records of 1,000 bytes, 2 GB | 563, 546 | **374, 366** | 0.84 to 0.04 |
| records of 600 bytes, 1 GB | 398, 380 | **264, 272** | 0.84 to 0.05 |
| `holes`, 3 GB, 16 ranks on 4 nodes | 931 | **723** | 0.75 to 0.45 |
| `holes`, 2 GB, 2 nodes | 1,212, 1,129 | **906, 906** | 0.50 to 0.30 |
| `skewed`, 3 GB, 4 nodes | **804, 843** | 908, 911 | 0.64 to 0.41 |
| `skewed`, 4 GB on servers, 8 nodes | 1,300 | 1,057 | 0.83 to 0.84 |
| `mixed`, 3 GB, 6 nodes | **1,425, 1,417** | 1,610, 1,622 | 0.86 to 0.44 |
| `cirrus`, 4 GB, 4 separate aggregators | **1,076, 1,123** | 1,362, 1,340 | 0.88 to 0.50 |

So a restart among few nodes is now scattered if its aggregators are in the job, each node has four groups on average, pieces have 512 bytes, and no node wants two thirds of the cells' bytes.
The bench's `records` keep their size on the other grid, which suits scattering unusually well. `holes` has no such order.

### The others

| change | before | after |
| --- | --- | --- |
| A parcel's long pieces are sent from the window, and not copied together first. 4 GB through separate aggregators | 1,190, 1,178, 1,149 | 1,050, 1,079, 1,043 |
| and a parcel of a load has 2 MiB, in place of 512 KiB | | 1,002, 1,062, 1,045, with 0.8 processor seconds less in the ranks |
| A scatter joins a file's entries of 512 KiB, up to 4 MiB. 6 GB on 6 nodes | 612, 638, with 14.3 processor seconds | 667, 600, with 12.5. Up to 2 MiB: 593, 590, with 13.0 |
| A task keeps up to 64 files open, in place of 16. With 32 segments, each read had opened its file. `mixed`, 3 GB | 1,415, 1,406, 1,377, with 28.7 processor seconds | 2,453, 1,372, 1,355, with 26.6 |
| A window in memory is read by one thread if its entries take 2 MiB, in place of 512 KiB. The same case | the same | 1,319, 1,278, 1,326, with 25.6 |
| both of those | the same | 1,350, 1,323, 1,291, with 24.3 |

## Against 82c256a9

82c256a9 and 78cd4e55, which has all the other work on long tasks and restarts too, took turns three times with new seeds. The machine was a Zen 3 of 32 virtual cores, and both were built with the `quick` profile.
82c256a9 went first. Its first run lost 102 processor seconds to the host, and no other run over 13. Each figure is the median in milliseconds, with the best and the worst run.
A run's save is the median of 3, or of 30 for 8 MB. A restart is one call on another grid, or the median of 30 for 8 MB.

| in memory, unless it says otherwise | save | 82c256a9 | restart | 82c256a9 |
| --- | ---: | ---: | ---: | ---: |
| 6 GB to a folder, 6 nodes | 270 (265–282) | 281 (274–366) | **569** (562–575) | 1,033 (1,026–1,181) |
| the same by `--method plain` | 650 (636–698) | 684 (671–710) | 396 (387–518) | 412 (408–420) |
| 3 GB in the pattern `mixed` | 303 (284–308) | 284 (280–306) | **1,261** (1,238–1,270) | 1,446 (1,356–1,697) |
| 2 GB to a folder on the disk, 6 nodes | 492 (480–505) | 475 (461–482) | **563** (555–568) | 788 (782–865) |
| 4 GB to 19 servers, through 4 aggregators | 1,222 (1,202–1,258) | 1,197 (1,186–1,408) | **1,009** (986–1,037) | 1,091 (1,087–1,382) |
| the same by `--method plain` | 527 (511–548) | 546 (504–669) | 690 (674–777) | 697 (643–763) |
| the same with aggregators in the job | 948 (939–964) | 931 (907–1,051) | **656** (654–739) | 924 (924–1,070) |
| 4 GB in the pattern `skewed`, 10 servers, aggregators in the job | 984 (974–1,014) | 1,020 (1,005–1,123) | 1,217 (1,187–1,309) | 1,433 (1,294–1,569) |
| 2 GB to a folder, one node | 116 (111–118) | 115 (112–123) | **335** (333–337) | 363 (356–395) |
| 8 MB on the disk: `segments` | 25.2 (23.5–28.9) | 25.5 (24.8–27.6) | 15.1 (14.3–17.1) | 16.3 (16.2–18.4) |
| `flat` | 34.8 (30.4–39.8) | 37.5 (35.0–38.1) | 15.5 (14.1–17.6) | 17.3 (16.9–18.6) |
| 10 servers | 42.3 (37.9–45.4) | 41.8 (40.5–45.1) | 31.5 (28.8–34.2) | 33.9 (32.9–36.9) |
| the same with aggregators in the job | 43.3 (38.7–43.8) | 40.7 (39.5–46.1) | 31.5 (28.1–31.7) | 31.0 (31.0–36.1) |
| `large-node`, bound, `segments`, in GB/s | 17.3 (16.0–17.4) | 17.0 (15.8–17.6) | 14.3 (13.8–15.0) | 14.0 (13.9–14.5) |
| its limit | 23.5 (22.0–24.0) | 23.1 (22.0–23.2) | 16.8 (16.4–17.3) | 16.9 (16.8–17.0) |

The ranges of the bold figures do not overlap the old ones. No row is slower beyond its range, but the save on the disk was slower in each pair, by 1 to 7%. That was not traced.

| a restart over `plain` | now | 82c256a9 | aim |
| --- | ---: | ---: | ---: |
| a folder | 1.44 | 2.51 | 1.5 |
| servers, aggregators in the job | 0.95 | 1.33 | 1.5 |
| servers, separate aggregators | 1.46 | 1.57 | 1.5 |

**The last row is not safely met.** In the trials above, `plain` read from those servers in 493 and 552 ms after a single save, which would make it 1.9. Why it was slower after three saves was not traced.

An earlier series had release builds of 82c256a9 and aeb91763, four runs each. Every run lost 370 to 640 processor seconds to the host, so it shows only large differences.

| restarts | aeb91763 | 82c256a9 |
| --- | --- | --- |
| 6 GB, a folder | 712, 608, 699, 816 | 1,722, 1,707, 1,974, 1,595 |
| `mixed` | 1,835, 2,190, 1,881, 1,686 | 3,183, 2,803, 2,937, 1,654 |
| 2 GB on the disk | 663, 562, 721, 704 | 1,080, 1,006, 1,234, 900 |
| separate aggregators | 1,502, 1,276, 1,468, 1,394 | 1,455, 1,769, 2,293, 2,280 |
| aggregators in the job | 1,434, 993, 1,637, 893 | 1,368, 1,412, 1,327, 1,739 |
| `skewed` | 1,825, 1,886, 1,409, 1,653 | 1,996, 1,951, 2,145, 2,421 |
| one node | 464, 541, 744, 386 | 659, 759, 613, 762 |
| `large-node`, as a share of its limit | 0.69, 0.73, 0.66, 0.76 | 0.77, 0.67, 0.69, 0.78 |

In that series the ranges of every save overlapped, and so did those of 8 MB, which spread by up to 2.8 times.

## What did not help

| | |
| --- | --- |
| less memory for windows and parcels, so that they stay in the cache | 1,155 and 1,217 ms with 32 and 16 MiB, against 949 and 937 |
| sealing 256 KiB for each write, in place of 64 | 3 to 8% through separate aggregators, and nothing in `mixed`. No budget knows of those bytes, and an aggregator has hundreds of links |
| surveying each segment in a task of its own | 635 and 585 ms, against 597 and 626. The commit "Survey segments side by side" has it |
| offering six entries ahead, in place of two | 610 and 615 ms |
| each node reads for itself whatever blocks it needs | not built. In the bench's grid it would read each byte about twice, which only a folder in memory can afford |

## What is left

- **The kernel's lock on its lists of pages.** The first read of a page of tmpfs moves it to the active list. Once entries were joined, that lock took 3.7 of 12.4 processor seconds, and 1.5 before.
  It holds every reader to about 16.7 GB/s, `plain` too. That is why joining spares processor time and no wall time here.
- **Separate aggregators take about twice the processor time for the wire.** Each byte is sealed, sent, received and opened twice, where `plain` does that once, and both keep all cores busy.
- **Surveys take 75 to 85 ms** of the 6 GB's restart, in two rounds, and no byte moves meanwhile. What the second round waits for was not found.
- **`mixed`** gains only an eighth. It reads 5 GB for its 3, in 8.4 million pieces, and two ranks take four fifths. `plain` reads 3 GB in equal parts.
