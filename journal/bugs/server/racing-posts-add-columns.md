# K148: posts that raced for one key each added their columns

**How it showed.** Two posts with one `Idempotency-Key` and different new columns both found the key unused, and both had the table gain their columns. One was then refused, and its column stayed.
It was [known from reading the code](repeats-of-a-post-across-a-change.md), and `PostsTest` shows it.

**Cause.** The table's home decides columns, and the key's tablet decides keys. Rows cannot be stored before their columns exist.

| option | verdict |
| --- | --- |
| Log a claim on the key first | The only exact way. It needs a new record in a frozen format, and a rule for a claim whose node died |
| Take turns at the node that received the post | Rivals can come to different nodes |
| **The tablet's owner gives the unused key to one set of columns for 20 s, in memory** | Chosen. A rival's `find_key` gets `busy`, which its node retries, and then finds the key used |
| Also have every post's append look at those turns | It would cover a rival that brings no column, but adds to the append path for a sender's mistake. Not built |

A turn belongs to the columns and not to the post, so a true repeat does not wait, even if the first one's node has died. It is asked for only once the body is known to fit, so `bad_rows` leaves the key free.
That second `find_key` costs a post that brings columns one more write to the log. Other posts cost what they did.

**Left.** A refused post still adds its columns if its rival brings none, if the shard changes owner between the two, or if it stalls for over 20 s. The first has a test that is expected to fail.

**Weighed again.** An append that looked at the turns would have to tell the turn's holder from its rival. It carries no hash of columns, and its schema's id is not enough: when another key has just brought
the same columns, the holder would wait 20 s for its own turn. That is common, and the race is a sender's mistake.
