# One rule for repeats

**Problem.** A write whose place is taken has three outcomes: it is the same, it is another, or nobody knows. The code had two. Without proof, streams, parts and commits guessed
"stored" and dropped rows, while commits after a drop and changes of rules guessed "not stored".

**Choice.** A write is looked up before anything else may refuse it. `FormerSchemas.compare` gives a `Likeness` of same, other or unknown, and streams, commits and parts all use it.
Unknown is `commit_forgotten`, because 0.3.0's Java client cannot parse a new code and retries `unavailable` for ever. Posts already followed the rule.

Unknown is kept rare in three ways:

- A repeat is read in the schema in which its first copy was stored, so drops and widenings hide nothing.
- A shard remembers fingerprints of its last 8,192 batches, which take 64 KiB. A writer with several batches in flight over HTTP mostly works as before.
- From level 4 a staged batch has a digest, and a commit's own rows are known by value, whatever id a library staged them under.

The fingerprints, a writer's opening offset and the revisions of single rules are not stored. They decide replies or what gets logged, and never what a record does, and losing them only makes an answer less exact.

| option | why not |
| --- | --- |
| Answer unknown on connections too | A library resends up to 5,000 batches after a takeover, and 0.3.0's would fail. It numbers its own batches, so token and offset are proof |
| Tell repeats by `sequence` | The Java client sends the same rows under higher ones when it takes a batch apart |
| Store more digests for each stream | A tablet has up to 100,000 streams |
| Name a commit's own part after its handle | A second try with mended rows would be refused |

**Cost.** An HTTP writer must handle `commit_forgotten` for a repeat that is cut differently, is old, or follows a change of owner. Each append costs one more fingerprint.

**Left.** A hand-made client on a connection that reuses its own offsets still gets `appended`, marked `unverified`. Nothing tells it from 0.3.0's libraries.
