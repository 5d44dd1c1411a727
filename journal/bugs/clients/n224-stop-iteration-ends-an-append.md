# N224: An `on_rejected` that raised `StopIteration` made a transaction commit without its rows

**Found by** an independent model-run test of the clients, with a handler that called `next` on a used-up budget of bad rows.

**How it showed.** `append` returned as if all were well, and the cursor was committed with none of 1,000 good rows.

**Cause.** The rows were fitted inside `map`, which takes that exception for the end of its input.

**Fix.** They are fitted in a generator, where Python turns it into a `RuntimeError`. It costs nothing.

**Test.** `test_a_handler_that_raises_stop_iteration_refuses_the_rows`, seen failing first.
