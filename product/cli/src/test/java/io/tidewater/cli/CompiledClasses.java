package io.tidewater.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which of the product's classes use which, by their class files. Names leave out "io.tidewater.", and a nested class counts as its outer one. */
final class CompiledClasses {
    private static final Pattern NAME = Pattern.compile("io/tidewater/((?:[a-z0-9]+/)+[A-Z]\\w*)");

    record Use(String user, String used) {
        @Override
        public String toString() {
            return user + " uses " + used;
        }
    }

    private final Map<String, String> modules = new TreeMap<>();
    private final Set<Use> uses = new LinkedHashSet<>();
    private final Set<Use> calls = new LinkedHashSet<>();

    /** Every other module of the product, and each tool, is built before this one. */
    static CompiledClasses ofProduct() {
        var classes = new CompiledClasses();
        try (Stream<Path> product = Files.list(Path.of(".."));
                Stream<Path> tools = Files.list(Path.of("../../tools"))) {
            for (Path module : Stream.concat(product, tools)
                    .filter(folder -> Files.exists(folder.resolve("pom.xml")))
                    .toList()) {
                classes.addModule(module);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return classes;
    }

    Stream<String> names() {
        return modules.keySet().stream();
    }

    String moduleOf(String name) {
        return modules.getOrDefault(name, "a module outside the product");
    }

    /** Any mention, in code, a signature or an annotation. */
    Stream<Use> uses() {
        return uses.stream();
    }

    /** Only the use of a method, a constructor or a field. */
    Stream<Use> calls() {
        return calls.stream();
    }

    private void addModule(Path module) throws IOException {
        try (Stream<Path> files = Files.walk(module.resolve("target/classes"))) {
            for (Path file : files.filter(path -> path.getFileName().toString().matches("[A-Z].*\\.class"))
                    .toList()) {
                add(ClassFile.of().parse(file), module.getFileName().toString());
            }
        }
    }

    private void add(ClassModel compiled, String module) {
        String user = namesIn(compiled.thisClass().asInternalName()).findFirst().orElseThrow();
        modules.put(user, module);
        for (PoolEntry entry : compiled.constantPool()) {
            if (entry instanceof Utf8Entry text) {
                namesIn(text.stringValue()).forEach(used -> uses.add(new Use(user, used)));
            } else if (entry instanceof MemberRefEntry member) {
                namesIn(member.owner().asInternalName()).forEach(used -> calls.add(new Use(user, used)));
            }
        }
    }

    private static Stream<String> namesIn(String text) {
        return NAME.matcher(text).results().map(found -> found.group(1).replace('/', '.'));
    }
}
