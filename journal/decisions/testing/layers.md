# The layers are a table in a test, read from class files

Maven's modules could not show the directions inside `core`, and three cycles had grown unnoticed. `LayersTest` now has one row for each
layer, which may name only earlier rows. It has no list of exceptions, and takes about a second.

It reads class files, since imports miss a chain such as `shard.manifest().holdings()`. `jdeps` was used to find the cycles, but cannot tell a
call from a mention, and the node must be able to name the type of a state that it only hands on. ArchUnit can tell them apart. It was not tried,
because the JDK's own class-file reader does it in a few lines.

Two wrong directions were between modules.

- `core` had the AWS SDK and Netty on its class path through `store`. The S3 code is now the module `s3`.
- The CLI depended on `proof/bench`. Turning that round with a service loader was considered. It would have added a module only for packaging,
  and a look-up to the start of every command, to hide a dependence that is real: `tidewater bench`, `tidewater demo` and the training run for the
  start-up caches all ship. So the bench moved to `product/`, and the everyday commands no longer use it.
