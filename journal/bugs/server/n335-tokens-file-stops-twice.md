# N335: A tokens file that stalls twice admits the beginning of a token

**Found by** an independent model-run test of K155's fix. **It is still open.**

**How it showed.** The file's writer stalled after a line, and then within the next token. That token's first 16 or more characters were admitted until the file was finished.

**Cause.** A cut token is recognised only by the last text that was taken. Remembering every token since the start would mend it, and is untried.

**Test.** `test_a_tokens_file_that_stops_twice_admits_no_part_of_a_token`, which is expected to fail.
