import sys
s=open(sys.argv[1]).read()
old="        prepare(accessTo(namespace), part, start);\n"
assert old in s
s=s.replace(old,'''        prepare(accessTo(namespace), part, null);
        Files.writeString(dir.path().resolve("home"), "" + HS.positionOf(plan.tables().getFirst().in(namespace), 0));
        while (!Files.exists(dir.path().resolve("zero"))) Thread.sleep(20);
        start = Instant.ofEpochSecond(Long.parseLong(Files.readString(dir.path().resolve("zero"))));
''')
old="        succeeded = options.share() != null;\n"
assert old in s
s=s.replace(old,old+'''        var waits = new StringBuilder();
        for (var h : recording.histories()) for (var c : h.checkpoints()) {
            var ar = plan.arrivals().get(c.arrival()); var ok = c.success();
            waits.append(ar.dueMicros() + " " + ar.entry() + " " + HS.positionOf(ar.tables().getFirst().in(namespace), 0) + " " + c.beganMicros() + " "
                + (ok == null ? "999000000 0" : ok.endedMicros() + " " + ok.receipts().getFirst().metadataLocation().split("/")[2].substring(5)) + "\\n");
        }
        Files.writeString(dir.path().resolve("waits.txt"), waits);
''').replace("HS.",sys.argv[3]+".HashSpace.")
open(sys.argv[2],"w").write(s)
