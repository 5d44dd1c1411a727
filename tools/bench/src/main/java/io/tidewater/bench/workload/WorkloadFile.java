package io.tidewater.bench.workload;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.blob.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A workload with the JSON that it came from, which is what load processes and part files carry.
 *
 * @param json without white space, and with the seed that is really used
 */
public record WorkloadFile(Workload workload, String json) {
    private static final JsonMapper STRICT = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    /**
     * Reads and checks a file.
     *
     * @param seed replaces the file's own
     * @throws TidewaterException naming the file, the place in it and what is wrong there
     */
    public static WorkloadFile read(Path file, @Nullable Long seed) {
        try {
            return of(STRICT.readTree(Files.readAllBytes(file)), seed);
        } catch (JsonProcessingException e) {
            JsonLocation where = e.getLocation();
            String line = where == null ? "" : " at line " + where.getLineNr() + ", column " + where.getColumnNr();
            throw refusal(file, "not valid JSON" + line + ": " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw refusal(file, Files.exists(file) ? "cannot be read: " + e.getMessage() : "no such file", e);
        } catch (TidewaterException e) {
            throw refusal(file, String.valueOf(e.getMessage()), e);
        }
    }

    public static WorkloadFile parse(String json) {
        try {
            return of(STRICT.readTree(json), null);
        } catch (JsonProcessingException e) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "not valid JSON: " + e.getOriginalMessage(), e);
        }
    }

    /** The same on another profile of the blob service. */
    public WorkloadFile withBlob(Profile profile) {
        return edited(root -> root.put("blob", profile.toString()));
    }

    /** The same with every table partitioned in this way. */
    public WorkloadFile withPartitionBy(List<String> transforms) {
        return edited(root -> root.withArrayProperty("groups")
                .forEach(group -> ((ObjectNode) group).set("partition_by", STRICT.valueToTree(transforms))));
    }

    private WorkloadFile edited(Consumer<ObjectNode> edit) {
        try {
            var root = (ObjectNode) STRICT.readTree(json);
            edit.accept(root);
            return of(root, null);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("a workload's own JSON is valid", e);
        }
    }

    private static WorkloadFile of(JsonNode root, @Nullable Long seed) {
        if (seed != null && root instanceof ObjectNode object && object.has("seed")) {
            object.put("seed", seed);
        }
        return new WorkloadFile(WorkloadParser.parse(new Entry(root, "")), root.toString());
    }

    private static TidewaterException refusal(Path file, String problem, Exception cause) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, "workload " + file + ": " + problem, cause);
    }
}
