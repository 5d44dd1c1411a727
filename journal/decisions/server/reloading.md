# Tokens and certificates reload by comparing text

Replacing the nodes' token took three rolling restarts, and a certificate that is renewed every few weeks took one each time.

| how to learn of a change | verdict |
| --- | --- |
| a signal, or a call | Nothing sends one when a mounted secret is renewed |
| the system's file notices, or modification times | A mounted secret changes by a swap of links above the file, and copies can keep their times |
| **read the files every second** | Built. They are four files of a few kilobytes |

None of the others was built. Text is taken only when two looks agree, since half of a tokens file can be a valid one, and would close
thousands of connections. A writer that stalls for over a second in mid-file still does that.

Swapping the table of tokens is not enough. A WebSocket shows its token once and then lives for days, so a leaked token would have gone on
working. The port remembers each socket's rights, and closes those that the new file does not give. A plain request that is under way is left to finish.

A job reads its own token and CA file once, when it makes its client.
