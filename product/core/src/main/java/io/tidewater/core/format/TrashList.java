package io.tidewater.core.format;

import java.util.List;

/** Keys that nothing will refer to again. Anyone may delete them once the time in this object's name has come. */
public record TrashList(List<String> keys) {}
