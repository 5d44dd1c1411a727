# N110: A removed token kept the requests that it had begun

**Found by** an independent model-run test of the guards.

**How it showed.** After new requests had begun to get 401, the token's open post was stored, and its paused scan gave the whole table.

**Cause.** A plain request was judged once, at its headers. Only WebSockets were looked at again when the tokens changed.

**Fix.** `Dispatch`, through which every route is admitted, notes each connection's rights in `Connections`. A reload cuts those whose rights are gone, without waiting for the reader to take what is queued.
The cut comes before the new tokens take effect. In the other order a new token's first request could be admitted and then cut.

**Test.** `test_reloading.py` begins a post, a delete and two scans, and then removes or lowers the token. It failed before the fix. The finder's script passes.

**Cost.** One write to a map for each request. A write that had wholly arrived may still be stored, as when any client leaves. A token whose rights are only widened also loses its open requests.
