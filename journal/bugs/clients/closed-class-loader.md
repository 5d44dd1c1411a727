# A Java job whose class loader was closed lost its batches and exited 0

**Found by** an independent model-run test of the clients. A runner loaded a job and the client in a `URLClassLoader`, and
closed that when `main` returned. The job had left its writer open. None of 100 rows was stored, and the status was 0.

**Cause.** The last check loaded some classes only at the JVM's end. The `NoClassDefFoundError` ended its thread, which let
the JVM go on.

Reading that code showed a second fault. If the client had been left open and idle, the error escaped from its hook's `start`. The
JVM then silently gave up on the application's own hooks.

**Fix.** The classes that wait for the other hooks are loaded with the first client. Whatever else breaks the check is
printed, and the JVM exits with 1. Nothing escapes from `start`.

**Test.** `ClosedLoaderTest`. Its first case failed before the fix. The second passed at first, since it closed its client, which
happened to load the class. Without that, the same job lost its hook on the old jars and kept it on the new.

**Cost and limits.** Four small classes are loaded earlier. The rows may still not be stored, since Netty cannot load its
classes either. The job then hears so, once `connectTimeout` has passed.
