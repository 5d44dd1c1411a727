package io.tidewater.server.threads;

/**
 * A thread's standing with the kernel's scheduler. The JVM ignores {@link Thread#setPriority} on Linux, but there
 * niceness belongs to each thread, and raising it needs no privilege. Elsewhere every thread stays as it is.
 */
public enum Priority {
    NORMAL(0),
    BELOW_APPENDS(5),
    BELOW_PASSES(10);

    private static final String OPTIMIZING_COMPILER = "C2 CompilerThre";
    private static final int WARM_COMPILER = 15;

    private final int niceness;

    Priority(int niceness) {
        this.niceness = niceness;
    }

    public void applyToThisThread() {
        if (niceness != 0) {
            KernelThreads.setNiceness(KernelThreads.CALLER, niceness);
        }
    }

    /** A warm node can do without the compiler for a burst. Any lower, and on crowded cores it would hold up safepoints. */
    public static void lowerOptimizingCompilerFurther() {
        KernelThreads.named(OPTIMIZING_COMPILER).forEach(id -> KernelThreads.setNiceness(id, WARM_COMPILER));
    }

    /** A burst sets off a second or two of compiling, whose results would come too late for it. */
    public static void lowerOptimizingCompiler() {
        KernelThreads.named(OPTIMIZING_COMPILER).forEach(id -> KernelThreads.setNiceness(id, BELOW_PASSES.niceness));
    }
}
