# N545: A post that was repeated in time was stored twice, if its key expired while it waited

**Found by** an independent model-run test of the core. An earlier one had suspected it.

**How it showed.** With `key-retention` at 30 s, a post of 20,000 rows was repeated after 15 s, while the store was paused for 22 s. Both got 200, and the table had 40,000 rows.

**Cause.** Only the log record looks a key up. A large post first uploads a pack, and the record that forgets keys overtook it. The check for late copies ran before the upload, and went only by the post's age, which says nothing of its first copy's.
The same held for any repeat that was between nodes, or waiting for admission, in its key's last moment.

**Fix.** A key is kept for a twelfth longer than promised, which is five minutes by default. A post is refused with `commit_forgotten` if, when its record is about to be logged, the shard may have forgotten a key that was still promised when the post was received.

**Tests.** `LateRepeatsTest`, whose three cases each doubled rows first.

**Turned down.** Keeping keys for twice their time needs no refusal, but halves the rate of keyed posts that a tablet can take. Refusing every post in flight while keys are forgotten would hit a busy table each minute.

**Cost.** Keys take 8% more memory. A keyed post that is held up for over five minutes has an unknown outcome, where it had 59. Its node has given up on it by then.
