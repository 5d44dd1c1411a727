/** Values and types that a file keeps outside its rows: in its folders' names, its footer or a pandas index. */
package io.tidewater.formats.context;
