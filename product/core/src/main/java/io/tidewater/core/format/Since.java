package io.tidewater.core.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The level that added a stored record, or a field of one. Such a field must be null until the cluster has reached that level,
 * so it cannot be part of a record that is stored as an array. What {@link Levels#FIRST} has needs no mark.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT})
public @interface Since {
    int value();
}
