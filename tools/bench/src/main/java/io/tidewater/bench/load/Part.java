package io.tidewater.bench.load;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Share number {@code index}, from 0, of work that is dealt in turn to {@code count} machines or processes. */
public record Part(int index, int count) {
    public static final Part WHOLE = new Part(0, 1);

    private static final Pattern FORM = Pattern.compile("(\\d{1,4})/(\\d{1,4})");

    /** Reads {@code i/n}. */
    public static Part parse(String text) {
        Matcher numbers = FORM.matcher(text);
        if (!numbers.matches() || Integer.parseInt(numbers.group(1)) >= Integer.parseInt(numbers.group(2))) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "\"" + text + "\" is not a part: write i/n, with i from 0 to n-1");
        }
        return new Part(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
    }

    /** One of {@code ways} shares of this share. */
    public Part divided(int share, int ways) {
        return new Part(index + share * count, count * ways);
    }

    public boolean has(int item) {
        return item % count == index;
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }

    public <T> List<T> of(List<T> work) {
        return IntStream.iterate(index, item -> item < work.size(), item -> item + count)
                .mapToObj(work::get)
                .toList();
    }
}
