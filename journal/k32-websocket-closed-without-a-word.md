# K32: a WebSocket that broke the rules was closed without a word, and text was ignored

**Found by** a review of the code.

**How it showed.** A client that sent an unmasked frame saw its connection end with no close frame. One that sent a text message
got no answer at all.

**Cause.** `ClientSocket` took only binary messages. Text, and the decoder's exception, went on to Vert.x, where nothing read the
first and the second only closed the channel.

**Fix.** `ClientSocket` answers both with a close frame: 1003 for text, and the decoder's own status for broken framing.

**Test.** `BrokenWebSocketTest`. Without the fix one case meets the end of the stream, and the other times out.

**Still open.** Appends that wait for credit are not counted in `tidewater_stalled`. An attempt at a test failed: with the log or the
workers stuck, no append in the simulator was still waiting for credit after the 30 s that make a stall.

**Cost.** A client that sent text as a keep-alive is now closed.
