# One Zstandard frame from shared parts

## Problem

Each block of 4,096 rows was one frame, so that downloads at one cut could share the compressed bytes. That is valid, but
httpx 0.27 and 0.28 fail when a read ends exactly between two frames, and they ask for zstd by default.

## Options

All but the last were rejected by reasoning.

| Option | Outcome |
|---|---|
| Never end an HTTP chunk at a frame boundary | A socket read can still end there, in roughly one of a hundred large downloads. |
| Send several frames only to known clients | A list of user agents is never complete. |
| One stream for each download | Correct, but every download encodes and compresses again, on one core. |
| Strip the header of each frame and join the blocks | A frame's first block may use the decoder's initial repeat offset 1. A code such as `000001` in the first row would then decode to other text. |
| Let the library's multithreaded mode make the parts | Chosen |

With `ZSTD_c_overlapLog` = 1 the library documents its jobs as fully independent, and each job after the first avoids the
repeat offsets. A flush ends a job. So one endless stream for each compressing thread yields parts that may be joined in any
order, between a six-byte header and an empty last block. `ZstdPartCompressorTest` shuffles parts that begin with runs.

## Cost

The library copies each part and compresses it on its own thread. For 400 parts of 220 KB, on a machine with a load average of 160,
that took 340 to 430 ms of process CPU time against 170 to 290 ms for separate frames. The output was 1.4% smaller.
