# The shaded jars' zstd-jni could clash with a program's own (K155)

Known from a reading of the build. Spark and Flink bring other versions, and the order of the class path chose one for both.

**Cause.** Native code finds those classes by name, so they cannot be relocated.

**Fix.** The client's and the engines' jars leave it out. The client needs it only to decode data files. It uses the program's zstd-jni if that decodes a sample frame, and otherwise a relocated aircompressor, which is plain Java.
The Kafka sink's jar keeps it, since Connect gives each plugin its own class loader.

**Tests.** `test_examples.py` allows no foreign package in the jar, and scans files with the jar alone. The clash itself was never reproduced.

**Cost.** Without zstd-jni, scans decompress in Java, which was not measured. The unshaded client gains one dependency.
