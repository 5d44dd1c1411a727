# Every change to a base table is a `TableChange`, and one path rewrites files

**The problem.** The lake had three calls that made a version, the publisher three ways to them, and the simulator's lake three more. What happens when one overtakes another
was stated nowhere. Atomic commits and deletes would each have added a fourth. Files were rewritten by two classes, each of which would have had to learn to keep a row's stamp.

**Chosen.** A sealed `TableChange` of `Append`, `Alter` and `Replace`, whose comment has the table of conflicts. `Lake.commit` turns one into a version, and `Publisher` turns that into one record.
The switches have no default, so a new kind does not compile until the publisher, the record and both lakes handle it. Nothing stored changed.

A `Replace` carries its round as a value that only the lake can look into. Spelling out its files and manifests would have let the core check that conflict itself, but brings Iceberg's types
into the core and the simulator. Letting each change carry a function, as the publisher had done privately, hides the kinds from the compiler.

**One path.** `FileRewriter` takes some files of a partition and gives others, a row group at a time. A join is many files and a renewal is one. `Compaction` only chooses, and says what a failure means:
a join that proves too large is skipped, and a damaged file that was only to be renewed is set aside. Joins now store their output as they go, as renewals did.

**For what comes next.** Stamps belong in `FileRewriter.addRows`, which sees every row group whether it is copied or decoded. A split is a second output there. A delete is a new kind that, like
`Replace`, names manifests of its parent, so a widening's relisting must be in its conflict rules.

The rules that exist only for stock readers are in `lake.compat`, which uses no other package of the lake. A few one-line cases stay beside the code that they qualify, such as Avro's codec name.
