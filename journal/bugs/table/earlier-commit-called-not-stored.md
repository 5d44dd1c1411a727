# A repeat of a holder's earlier commit was told that it was not stored

The history check found it in an independent model-run test. It needs no fault:

1. A holder makes commits 1, 2 and 3 over HTTP.
2. The name is opened again.
3. Commit 2 is sent again unchanged, and gets `transaction_fenced`: "this commit was not stored".

That breaks `FencedCommitsStoreNothing`. No row was lost or doubled, but a script that believed the answer would store the rows again. Without step 2
the answer was `commit_conflict`, which the manual also lists as not stored. The clients await each commit before the next, so only a saved handle meets it.

**Cause.** A name remembers each holder's last number, and `Transactions.settled` looked only for that one.

| answer to a lower number of that holder | |
| --- | --- |
| success | Right for a true repeat. But only the last commit's digest is kept, so a script that reused an old handle for new rows would lose them unawares |
| keep a digest of each commit | A holder may commit without end |
| `commit_forgotten` | Chosen. It is true in both cases, and needs no more state |

`TransactionsTest.aHolderThatHasCommittedAgainIsNeverToldThatItsEarlierCommitFailed` fails without the change.
