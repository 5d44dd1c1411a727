# A node's code is optimized before its first burst: less inlining, and a better training run
