# What a quiet proxy spends

A proxy's CPU for a request in the crowd had risen from 300 to 400 µs, and the target was 200. [The roofline](roofline.md) had put the gap to the floor down to cold caches.
That was half of it. It had counted the system calls of a request, and not the times that a proxy wakes with no request.

## What was found

`strace` of one proxy for 3 s showed 159 calls of `epoll_wait` for 21 reads, which need two or three each.

- The pulse and the accept loop each had a timer of 100 ms. Tokio's wheel wakes twice for a timer that is over 64 ms away, so that was about 40 wakings a second.
- Each beat of the pulse also locked and compared the epoch of every shard.
- The library resets its timer when a request ends. Tokio leaves a timer in place if it is reset to a later time, so the thread woke again 10 ms after each request.

## What each change gained

These are runs of 5 s of `testing/crowd/run --small packets-read`, in turns, on three cores of a busy machine. In the last run at most 0.1 core was stolen; the others' figures were not kept.
A proxy gets 7 requests a second there, half as many as in the full rig, so idle time weighs twice as much.

| | µs in the proxies for a read |
|---|---|
| Before | 475, 483, 491 |
| One beat of 256 ms for both loops, on the wheel's boundary, and epochs followed only when they change | 334, 342 |
| Also a new timer in place of a reset one | 278, 286, 273 |
| `floor.c` at the same size: the same sockets and packets, with no protocol or TLS | 91, 106, 93 |

The longer beat has a price. A proxy that has stalled for 0.75 s may now refuse the writes that waited, where it took 0.9 s. It must do so after 1 s.

## What is left

The target was missed, and the full rig was not run. A read now makes the floor's nine system calls, and an idle proxy wakes four times a second.
In the profile of the middle row, the kernel's switch of tasks had 14%, `memmove` 4.5%, and nothing else over 2.3%. The stub of `clock_gettime`, which does almost nothing, had 2%.
So we take the rest for the first touch of each page of code and data after a switch. Ordering the hot functions together at link time might help, and was not tried.

The beat cannot go altogether. Without it a proxy cannot tell a quiet spell from a pause of its own process, during which a client may have given up on a write.
