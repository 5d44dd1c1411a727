package io.tidewater.simulator.cluster;

import io.tidewater.store.ObjectStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Shows what a node asks of its store. The store itself may never see it, since a node holds back most requests to a silent bucket. */
final class WatchedStore {
    private WatchedStore() {}

    /** @param watcher is told the key or prefix of each read, write and listing */
    static ObjectStore of(ObjectStore store, Consumer<String> watcher) {
        InvocationHandler handler = (_, method, arguments) -> {
            if (method.getReturnType() == CompletableFuture.class && arguments[0] instanceof String key) {
                watcher.accept(key);
            }
            try {
                return method.invoke(store, arguments);
            } catch (InvocationTargetException failure) {
                throw failure.getTargetException();
            }
        };
        return (ObjectStore)
                Proxy.newProxyInstance(ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
    }
}
