# Who gets the cores in a burst: handshakes first, passes on every core, and the compiler last

A sampler read each thread's CPU every 150 ms of `third --deployed`, with the burst at 40 s. Without any of this the optimizing compiler had 90 to 140 ms of each 150 while
400 passes were queued, and the four workers together had 80. Its low priority counts only on a core that it shares, and the kernel had left the workers on other cores.

So a warm node binds one worker and one handshake thread to each core, and lowers the compiler to nice 15. The compiler then had 2 to 15 ms in most intervals.
