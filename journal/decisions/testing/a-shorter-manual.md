# A shorter manual

*What does the manual leave out, and where did that go?*

## The problem

The README and the pages for users had grown to 47,700 words. Each fix had added a clause where its author happened to be, so exceptions
read as riddles. Streams were explained on the Java page, repair on the page of commands, and loading a file on two pages at once.
Only the files of links were checked, so a renamed heading broke links silently.

## What was chosen

Each statement was asked who acts on it. The pages were then written again around what a reader wants to do, in about 29,500 words.

| what | where it is now | the pages, in words |
| --- | --- | --- |
| fields of routes and calls | `openapi.yaml`, which a test holds to the code | `http-api.md`, from 3,900 to 2,300 |
| the clients' timers and dialling | the comment of `protocol.routing` | `connection.md`, from 3,000 to 1,400 |
| file names, stamps and table properties | the comment of `lake` | `base-tables.md`, from 2,600 to 700 |
| thresholds of failure detection | the comment of `core.control` | `architecture.md`, from 4,500 to 2,900 |
| hedging, lanes and trials | the constants' own comments, which had most of them | `object-stores.md`, from 2,600 to 1,300 |
| flags | `--help` | `cli.md`, from 3,500 to 600, with loading and repair on pages of their own |
| the keys of a trouble run; the simulator's faults | beside the bench's other keys; beside the simulator's other lists | `bench.md`, from 1,600 to 650 |

The statements in `guarantees.md` were left word for word, because independent checks were written from them.
`scripts/index-journal.py --check` now follows anchors too, and reads the READMEs of `product`, `proof` and `workloads`.

## What was not

- Shortening sentences in place. That is how the riddles came about.
- Moving rules L1 to L8 and the blob service's profiles out of the manual. Both went back: the rules belong with R1 to R16, and users of
  the tarball, which has no sources, choose a profile with `dev --blob-profile`.

The price is that the tarball's manual links to a few sources that it does not hold. Only someone who writes a client or a reader of the stored format needs those.
