# Timing release 0.4.0

The release (`6ea23afd`) took turns with the last one (`3fe51b93`) and the first version (`f9151f9`). [The benchmarks](../docs/benchmarks.md) give the ranges and the targets. This page has the runs.

**The release is slower than `3fe51b93` for stock clients,** and faster through the library with deep pipelines.

| By the medians | Against `3fe51b93` |
|---|---|
| `customer`: read p99; in the median second | **2.3 times; 1.8 times** |
| `customer`: write p99 | **8 to 166 ms, against 4 to 5** |
| `pipelined`; `one-core-saturated` | **26% fewer requests; 8% fewer** |
| 4 KB values just after their preload, from a stock client: read p99; the nodes' CPU | **2.9 times; 23% more** |
| `highest-rate` | Level |
| The library's deep reads; its writes | About a fifth more; 1.6 to 2.1 times as many |

## Method

Two virtual machines with 32 AMD EPYC cores ran nothing else. One had `customer`, `pipelined` and the recoveries, and the other the rest. No request failed, apart from writes during a restart, and no answer was wrong. Times are in µs.

Each run of `compare.py` had a new cluster and the machine to itself, and the order of the builds was rotated. The release's `pawl bench` drove them all, and `f9151f9` was given a worker for each core.

```sh
testing/benchmarks/compare.py customer --seconds 60 --repeats 1 --systems pawl
testing/benchmarks/compare.py customer --seconds 60 --repeats 1 --systems none --baseline OLD [--baseline-workers 4]
```

## `customer`

| | The release | `3fe51b93` | `f9151f9` | Redis, for 20 s |
|---|---|---|---|---|
| Read p50 | 316; 317; 287 | 250; 292; 245 | 226; 229; 248 | 59; 58; 77 |
| Read p99 | 27,903; 1,323; 958 | 577; 981; 568 | 797; 818; 971 | 214; 212; 341 |
| In the median second | 1,006; 1,110; 887 | 546; 720; 542 | 791; 817; 949 | 213; 202; 321 |
| In the worst second | 127,743; 11,279; 1,906 | 750; 3,487; 1,090 | 1,017; 991; 1,241 | 265; 266; 588 |
| Read p99.9 | 88,639; 5,187; 2,373 | 802; 2,359; 1,008 | 1,480; 1,419; 1,655 | 433; 408; 851 |
| Write p50 | 2,725; 3,019; 2,783 | 2,285; 2,599; 2,233 | 1,812; 1,822; 1,911 | 63; 62; 81 |
| Write p99 | 53,887; 165,631; 8,335 | 3,907; 4,967; 3,903 | 2,771; 2,781; 3,053 | 221; 215; 346 |
| `PING` p99 | 18,815; 578; 424 | 289; 463; 283 | 426; 466; 567 | 211; 211; 338 |
| CPU | 80.3; 56.4; 60.6 | 56.7; 52.0; 56.7 | 100.7; 101.6; 103.7 | 21.8; 21.5; 25.1 |
| Cores stolen | **2.06**; 0; 0.01 | 0.01; 0; 0.01 | 0.01; 0.01; 0.07 | 0 |

The host probably explains the release's first run. It does not explain the write p99 of 166 ms in the second.
These runs begin straight after the preload, whose checkpoint is now [paced](request-cost.md). A later minute was not timed, so they cannot tell the checkpoint's cost from that of the request path.

## Peak rates

In thousands of requests a second. `pipelined` ran for 3 s on the cluster that had just run `customer`. `one-core-saturated` had `--seconds 3 --scale 0.1`, and `highest-rate` had `--seconds 1 --scale 0.01`. The steps of that are 19% apart.

| | The release | `3fe51b93` | `f9151f9` | Others | Most cores stolen |
|---|---|---|---|---|---|
| `pipelined` | 751; 860; 887 | 1,240; 1,132; 1,164 | 1,441; 1,430; 1,206 | Redis: 1,821; 1,512; 1,412 | 0.25 |
| Its CPU | 22.4; 21.5; 20.8 | 14.5; 16.5; 15.9 | 13.6; 13.8; 16.3 | 2.8; 3.3; 3.6 | |
| `one-core-saturated` | 141; 156; 165 | 169; 159; 192 | 168; 167; 197 | Redis: 280; 282; 282 | 0.01 |
| Its CPU | 33.2; 30.8; 29.1 | 28.5; 30.2; 25.1 | 28.6; 28.7; 24.5 | 16.9; 16.9; 16.3 | |
| `highest-rate` | 300; 299; 300 | 300; 300; 356 | 179; 212; 212 | Valkey with five copies: 38; 44; 53. etcd: about 1; about 1; under 0.5 | 0.23 |

So `highest-rate` meets its targets, of twice the replicated Valkey's rate and ten times etcd's.

## Through the library

`cost.py`, with each build's own library. `f9151f9` has none. Valkey was not run again, so the target of twice its CPU for a read was not judged.

| | Thousands a second | Nodes' CPU | Client's CPU | Cores stolen |
|---|---|---|---|---|
| Reads | 1,549 to 1,692 | 2.3 to 2.6 | 3.0 to 3.2 | 0 |
| At `3fe51b93` | 1,280 to 1,381 | 3.3 to 3.6 | 3.6 to 3.9 | 0 |
| Writes | 125 to 165 | 130 to 148 | 26 to 30 | 0.07 to 0.4 |
| At `3fe51b93` | 78 | 145 to 151 | 33 to 34 | 0.03 |

`3fe51b93` wrote 116 to 135 thousand a second [on another machine](request-cost.md), so the gain in writes may be smaller elsewhere.

## The ways in

`ways.py --seconds 2 --repeats 1`, on 16 cores while `leases.py` ran on the other 16. Under 0.02 cores were stolen.

| | Read p50 | At `3fe51b93` | Read p99 | At `3fe51b93` | Nodes' CPU | At `3fe51b93` |
|---|---|---|---|---|---|---|
| 64 B, stock | 312; 327; 327 | 317; 323; 317 | 599; 1,110; 674 | 746; 745; 735 | 232; 241; 237 | 235; 233; 226 |
| Proxy | 362; 393; 356 | 351; 405; 340 | 873; 837; 979 | 738; 964; 773 | 167; 169; 165 | 161; 167; 164 |
| Library | 296; 305; 293 | 335; 322; 354 | 834; 667; 633 | 724; 809; 727 | 158; 175; 169 | 165; 156; 168 |
| 4 KB, stock | 329; 346; 347 | 319; 299; 336 | 1,830; 2,006; 2,099 | 686; 643; 846 | 276; 289; 290 | 235; 225; 237 |
| Proxy | 409; 433; 624 | 389; 402; 429 | 1,123; 1,424; 1,574 | 5,523; 923; 1,042 | 206; 200; 202 | 171; 168; 176 |
| Library | 351; 329; 366 | 353; 302; 352 | 905; 790; 915 | 872; 656; 804 | 183; 180; 179 | 171; 161; 171 |

The 4 KB rows ran in this order straight after their preload, and the gap shrinks down them. So we suspect the checkpoint, but did not test that.

## Recovery

`recovery.py --registers 32000000 --seconds 12`, with 0.07 cores stolen on average. The fill took 159 s. There was no time for the older builds, so this is not in turns. `3fe51b93` [once took](large-recoveries.md) 11 s with true disks and 21 s with empty ones.

| Disks | Writes back, s | Ready, s | Read p99 before, ms | Median second | Worst second | Peak bytes a register |
|---|---|---|---|---|---|---|
| True, straight after the fill | **11.0** | 12.2 | 1.0 | 2.0 | 26 | 153 |
| True | 3.3; 3.5; 3.5 | 4.2; 4.6; 4.8 | 1.2; 1.0; 1.1 | 1.7; 2.5; 1.8 | 303; 26; 100 | 132 to 133 |
| Old | 4.1; 4.5; 4.5 | 5.5; 5.9; 5.8 | 1.0 | 2.0; 3.5; 1.7 | 5.9; 6.3; 157 | 136 to 137 |
| Empty | 4.0; 4.2; 4.4 | 5.4; 5.6; 5.7 | 1.5; 1.0; 1.0 | 6.2; 5.5; 6.4 | 7.6; 6.8; 385 | 133 to 134 |

## The last figures before these

`customer` for 60 s, before checkpoints were paced, on another machine of the same type.

| | That build | `3fe51b93` | Redis |
|---|---|---|---|
| Read p99 | 2,085; 1,042; 947 | 3,629; 2,789; 898 | 1,109; 249; 222 |
| In the median second | 1,359; 845; 842 | 660; 958; 729 | 358; 234; 210 |
| Write p99 | 12,031; 10,559; 15,575 | 11,191; 9,935; 5,115 | 1,138; 252; 227 |
| CPU | 68; 54; 52 | 60; 66; 50 | 25; 23; 22 |
| Cores stolen | 0.3; 0; 0 | 0.6; 0.5; 0 | 0.1; 0; 0 |
