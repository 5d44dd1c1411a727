# A node closed the connection after an unreadable request, and did not say so

`SentAsIsTest` failed once on a crowded machine: a POST got the end of the stream in place of an answer. The test before it had sent a URL
that was too long.

**Cause.** The node answers such a request and then closes the connection, but the answer lacked `Connection: close`. So an HTTP client
put the connection back in its pool, and could send its next request there before it saw the close. This is by reading: the race was not repeated.

**Fix.** The answer has that header, which `aRefusalThatEndsTheConnectionSaysSo` checks.
