# `append -` crashed when standard input was closed

**Found by** an independent model-run test of the clients, as a lead.

**How it showed.** `tidewater append T - <&-` ended by SIGSEGV, with no message.

**Cause.** The first file that the JVM opened for itself got descriptor 0. The command read it as its input, and closed it.

**Fix.** The launcher fills a closed descriptor 0 with `/dev/null`, opened for writing only, so that reading it is an error.
An empty input would have passed for a load of no rows.

**Test.** `test_a_closed_standard_input_is_an_error` in `proof/acceptance/test_load_choices.py`.
