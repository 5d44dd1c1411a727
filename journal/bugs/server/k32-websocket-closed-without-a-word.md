# K32: a WebSocket that broke the rules was closed without a word, and text was ignored

**Found by** a review of the code.

**How it showed.** A client that sent an unmasked frame saw its connection end with no close frame. One that sent a text message
got no answer at all.

**Cause.** `ClientSocket` took only binary messages. Text, and the decoder's exception, went on to Vert.x, where nothing read the
first and the second only closed the channel.

**Fix.** `ClientSocket` answers both with a close frame: 1003 for text, and the decoder's own status for broken framing.

**Test.** `BrokenWebSocketTest`. Without the fix one case meets the end of the stream, and the other times out.

**Appends that wait for credit** were not counted in `tidewater_stalled`. A first attempt at a test failed, because stuck work frees its memory within 30 s. It takes busy tables that
never leave room for another's large batch. That call is refused after 30 s and asks again, so the wait is now kept by table, and ends when one of its appends is let in.
The test is `StallTest.aLargeAppendForWhichOtherTablesLeaveNoRoom`.

**Cost.** A client that sent text as a keep-alive is now closed.
