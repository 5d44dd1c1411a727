package io.tidewater.simulator.world;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Puts what the product logs into the trace of the world that this thread is running. Each message's pattern is also
 * counted, which shows that a rare branch ran without any hook in the product.
 */
public final class LogBridge implements SLF4JServiceProvider {
    private static final ThreadLocal<World> CURRENT = new ThreadLocal<>();

    static void directTo(World world) {
        CURRENT.set(world);
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new TraceLogger();
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}

    private static final class TraceLogger extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1;

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable thrown) {
            World world = CURRENT.get();
            if (world == null) {
                return;
            }
            world.coverage().count("logged: " + pattern);
            world.note(() -> level + " " + MessageFormatter.basicArrayFormat(pattern, arguments)
                    + (thrown == null ? "" : ": " + thrown));
            // No simulated fault damages an object, so an error or a stack trace is a bug that the product survived.
            if (level == Level.ERROR || thrown != null) {
                world.fail(new AssertionError(
                        "logged an error: " + MessageFormatter.basicArrayFormat(pattern, arguments), thrown));
            }
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return TraceLogger.class.getName();
        }

        @Override
        public boolean isTraceEnabled() {
            return true;
        }

        @Override
        public boolean isDebugEnabled() {
            return true;
        }

        @Override
        public boolean isInfoEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }
    }
}
