package io.tidewater.server.access;

import static io.tidewater.server.settings.ServerSettings.invalid;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.server.settings.ServerSettings;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A file of {@code ROLE NAMESPACES TOKEN} lines. No message quotes the file, since any word of it may be a secret. */
public final class Tokens {
    private static final Pattern TOKEN = Pattern.compile("[!-~]{16,512}");

    /** By digest, so that the time a look-up takes says nothing of how much of a guess was right. */
    private final Map<ByteBuffer, Grant> grants = new HashMap<>();

    private @Nullable String nodeToken;

    private Tokens() {}

    public static Tokens read(Path file) {
        return parse(file, ServerSettings.readText(file));
    }

    /** Reads text that came from {@code file}, which messages name. */
    public static Tokens parse(Path file, String text) {
        var tokens = new Tokens();
        List<String> lines = text.lines().toList();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).strip();
            if (!line.isEmpty() && !line.startsWith("#")) {
                tokens.add(line.replaceAll(",\\s+", ",").split("\\s+", -1), file + ", line " + (i + 1) + ": ");
            }
        }
        if (tokens.nodeToken == null) {
            throw invalid(file + " has no token for the nodes: add a line \"node * TOKEN\", the same on every node");
        }
        return tokens;
    }

    /** What this node shows its peers: the first node token. It accepts all of them, so that one can be replaced. */
    public @Nullable String nodeToken() {
        return nodeToken;
    }

    public Set<Grant> grants() {
        return Set.copyOf(grants.values());
    }

    Optional<Grant> grantOf(String token) {
        return Optional.ofNullable(grants.get(digest(token)));
    }

    private void add(String[] fields, String place) {
        if (fields.length < 3 || (fields.length > 3 && !fields[3].startsWith("#"))) {
            throw invalid(place + "write ROLE NAMESPACES TOKEN, separated by spaces");
        }
        Role role = Arrays.stream(Role.values())
                .filter(each -> each.name().equalsIgnoreCase(fields[0]))
                .findAny()
                .orElseThrow(() -> invalid(place + "the role is read, write, create, admin or node"));
        String token = fields[2];
        if (!TOKEN.matcher(token).matches()) {
            throw invalid(place + "a token is 16 to 512 ASCII characters, such as `openssl rand -hex 24` prints");
        }
        if (role == Role.NODE && !fields[1].equals(Grant.EVERYWHERE)) {
            throw invalid(place + "a node token's namespaces are *");
        }
        if (role == Role.NODE && nodeToken == null) {
            nodeToken = token;
        }
        var unknown = new Grant(
                Map.of(),
                role + " token " + HexFormat.of().formatHex(digest(token).array(), 0, 4));
        for (String namespace : fields[1].split(",", -1)) {
            if (!isNamespace(namespace)) {
                throw invalid(place + "the namespaces are * or names separated by commas");
            }
            grants.put(digest(token), grantOf(token).orElse(unknown).with(role, namespace));
        }
    }

    private static boolean isNamespace(String text) {
        try {
            return text.equals(Grant.EVERYWHERE)
                    || new TableName(text, "any").namespace().equals(text);
        } catch (TidewaterException e) {
            return false;
        }
    }

    private static ByteBuffer digest(String token) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
