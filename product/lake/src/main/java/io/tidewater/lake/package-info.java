/**
 * Base tables, as Iceberg v2 tables of Parquet files. docs/base-tables.md says what readers see. This comment defines
 * what Tidewater stores beyond Iceberg's and Parquet's specifications. It is part of the stored format, so a change
 * needs a new format version.
 *
 * <h2>Names</h2>
 *
 * <p>A table's folder is {@code objects/tables/HASH-BUCKET}. Each name ends in the CRC-32C of the object, as eight
 * lower-case hex digits, and an extension. Before that it has:
 *
 * <ul>
 *   <li>{@code dN-sSCHEMA} for a {@code .parquet} file of a merge, or {@code dN-rBYTES-sSCHEMA} if so many bytes are
 *       in uncompressed pages.
 *   <li>{@code cN-tSTAMPS-sSCHEMA} for one that maintenance wrote. A sorted one has {@code -oORDER} after its number,
 *       and so has a manifest of only such files.
 *   <li>{@code mSCHEMA-sOLDEST} for a manifest, where OLDEST is the oldest schema among its files. For spec 1
 *       it has {@code u} in place of {@code m}, and for a later spec {@code mSPEC} comes first. A
 *       {@code .fresh.avro} is folded by the next round, the {@code .working.avro} lists the files that may still be
 *       compacted, and a {@code .settled.avro} is left alone by compaction. One with {@code -aside-} lists
 *       files that could not be written again.
 *   <li>{@code pRANGE-mSCHEMA-sOLDEST} for a {@code .shelf.avro}, which lists small files for which the working
 *       manifest had no room.
 *   <li>{@code l}, with a number if its commit has several, for a {@code .list.avro}, and {@code h} for a {@code .history.json}.
 *   <li>{@code f5FLAGS-BYTES} for a {@code .metadata.json}. FLAGS is one hex digit: 1 while it has files that are yet
 *       to be rewritten for stock readers, plus 2 if no stock reader misreads those, plus 4 if it has enough new files
 *       to be worth a round. BYTES counts its uncompressed pages if they swell it, and is otherwise 0.
 *   <li>Before level 5, {@code v-3} for that file, or {@code v-3o} for flag 1. {@code loose-} before it is flag 4.
 * </ul>
 *
 * <p>A number, or a letter and numbers as in {@code r0_1}, may come first. That only keeps the names of one upload apart.
 *
 * <p>{@code rBYTES-} before a manifest's or a version's name counts uncompressed pages. Names from earlier formats can
 * lack these numbers, and have {@code v} or {@code v-2}.
 *
 * <p>Two marks may come before all that, and a release that ignores them loses nothing. {@code legible-} is on a
 * {@code v-3o} that no stock reader misreads. Earlier releases put {@code whole-} on every new object of a table whose
 * structs had gained hundreds of fields. It is no longer written or read.
 *
 * <h2>Data files</h2>
 *
 * <p>Each page has a CRC-32. A chunk that has a dictionary and several data pages says in its own metadata, under
 * {@code tidewater.indexed-pages}, how many hold indexes, unless 0.3 or an earlier release wrote it. The footer's CRC-32C is in the four bytes before it, little-endian. A dot in a column's
 * name is stored as {@code _x2E}, outside lists and maps. A schema root named {@code table_blank_above_N} says that
 * the fields with ids above N were added, and are null in every row. In format 2 it is {@code table_blank_from_N}, and
 * N columns precede them.
 *
 * <p>The rows of a merged file have its data sequence number as their stamp, and so have those of a file that format 1
 * or 2 rewrote. In any other file's name, STAMPS is {@code LOWEST_HIGHEST_BYTES}. Unless the two stamps are equal,
 * that many bytes lie just before the footer's checksum. They are one Zstandard frame and its CRC-32C, little-endian.
 * The frame holds Avro longs: the first row's stamp, and then, for each run of rows with one stamp, twice its
 * difference from the first. For a run of several rows, 1 is added and their count follows.
 *
 * <h2>Delete files</h2>
 *
 * <p>Only a table with a primary key has any, and each of its data files has at most one. It is named {@code
 * eN-SUPERSEDED_MARKERS_BYTES}, with the extension {@code .deletes.parquet}. The two counts are of rows, and add up to the positions
 * that it lists. Unless it has no markers, the BYTES before the footer's checksum are one Zstandard frame. That is a bitmap of the
 * markers' positions, lowest bit first, which ends with its last byte that is not 0. The other positions are of superseded rows. A {@code
 * .deletes.avro} manifest lists all the delete files of one partition spec, and no deleted entries. It is named like any manifest,
 * after {@code eN} and without OLDEST. A data file has {@code -parted}
 * after its number if a round has sorted its rows into partitions.
 *
 * <h2>Metadata</h2>
 *
 * <p>The metadata log is empty. {@code Summary} defines the keys that snapshots' summaries gain. The table's
 * properties are:
 *
 * <ul>
 *   <li>{@code tidewater.position}, the version's position.
 *   <li>{@code tidewater.purges}, pairs of {@code sequence:time}. The snapshots before that sequence number reach
 *       removed rows, and expire at that time.
 *   <li>{@code tidewater.replacements}, the JSON of {@code Replacements}.
 *   <li>{@code tidewater.primary-key}, the JSON of the table's {@code PrimaryKey}, from its first snapshot on.
 *   <li>{@code tidewater.horizon}, the stamp before which a scan of changes is refused. Absent means 0.
 *   <li>{@code tidewater.marker-times}, pairs of {@code stamp:time}. The markers up to that stamp were committed by that time.
 *   <li>{@code tidewater.history}, which lists the {@code .history.json} objects, oldest first, as
 *       {@code key:count:time:sequence}. The sequence number is the first snapshot's, and format 2 has none. The time
 *       is that of the first append after that snapshot, or 2^63 - 1 until a round has seen one.
 * </ul>
 *
 * <p>A history object holds {@code snapshots}, in Iceberg's JSON, and {@code replaced}, the other keys that go when
 * they expire. Those snapshots' summaries are cut short. In what the catalog serves, the {@code overwrite} that stands
 * for expired history has its snapshot's id with bit 51 flipped.
 */
package io.tidewater.lake;
