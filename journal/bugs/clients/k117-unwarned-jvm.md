# A client ran unwarned in a JVM that can lose a local variable (K117)

Known from [the search for that fault](../server/k14-compiler-loses-a-local.md). Only the manual told users of the flag.

**Cause.** The flag cannot be set once a JVM runs, so no library can remove the fault.

**Fix.** The first client in an exposed JVM prints the flags on standard error. The connectors use that client. This is a warning and not a cure. Refusing to start would stop every job on Java 22 and later, though only one build is known to be wrong.

**Test.** `CompilerFaultTest`, which failed first.

**Cures that were tried** from inside a running Temurin 25.0.3, on the ten lines of `JvmTest` (X51):

| attempt | result |
| --- | --- |
| `setVMOption` | The option "is not writeable" |
| a compiler directive that turns off that optimization, or escape analysis | Directives have neither option |
| a directive that keeps the class from the optimizing compiler | The right answer |

The last was not adopted. It would have to cover Netty, Jackson and the JDK's own classes, where the fault first showed, and so would slow the whole of the host program.
