# N335: A tokens file that stalled twice admitted the beginning of a token

**Found by** an independent model-run test of K155's fix.

**How it showed.** The file's writer stalled after a line, and then within the next token. That token's first 16 or more characters were admitted until the file was finished.

**Cause.** A cut token was recognised only by the last text that was taken.

**Fix.** It is compared with every text that the node has taken since it started.

**Test.** `test_a_tokens_file_that_stops_twice_admits_no_part_of_a_token` failed first.
