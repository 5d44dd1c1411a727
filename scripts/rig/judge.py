"""judge.py FOLDER RUN: the bursts, appends and faults of one run, from every machine's archive under FOLDER."""
import bisect, collections, glob, json, re, sys, tarfile
M = {}
for f in glob.glob(f"{sys.argv[1]}/*/{sys.argv[2]}.tgz"):
    with tarfile.open(f) as t: M[int(re.search(r"(\d+)/[^/]*$", f)[1])] = {m.name[2:]: t.extractfile(m).read().decode(errors="replace") for m in t if m.isfile()}
M = dict(sorted(M.items())); role = {i: m["rig.txt"].split()[2] for i, m in M.items()}
T0 = next(float(l.split()[2]) for m in M.values() for l in m["rig.txt"].splitlines() if l.split()[1] == "zero")
print("faults:", *(f"{i}:{' '.join(l.split()[2:])[:300]}@{float(l.split()[0]) - T0:.0f};" for i, m in M.items() for l in m["rig.txt"].splitlines() if "FAULT" in l))
q = lambda v, p: sorted(v)[min(len(v) - 1, int(p * len(v)))]
status = [json.loads(l) for m in M.values() for l in m.get("status.txt", "").splitlines()]
def owner(position, t):
    s = max((s for s in status if s["t"] <= t), key=lambda s: s["t"], default=status[0])
    address = s["routes"][bisect.bisect_right([r[0] for r in s["routes"]], position) - 1][1]
    return int(address[-3:]) if address else -1
def cpu(i, a, b, column):
    rows = [r for l in M[i]["cpu.txt"].splitlines() if a - .5 <= (r := list(map(float, l.split())))[0] - T0 <= b + .5]
    return (rows[-1][column] - rows[0][column]) / 100 / (rows[-1][0] - rows[0][0]) if len(rows) > 1 else 0
def threads(a, b):
    c, n = collections.Counter(), 0
    for m in M.values():
        rows = [r for l in m.get("threads.txt", "").splitlines() if a - .5 <= (r := json.loads(l))[0] - T0 <= b + .5]
        if len(rows) > 1:
            n += 1
            for k, v in rows[-1][1].items(): c[k] += max(0, v - rows[0][1].get(k, v)) / 1e3 / (rows[-1][0] - rows[0][0])
    return f"{sum(c.values()) / max(n, 1):.2f}: " + " ".join(f"{k}={v / n:.2f}" for k, v in c.most_common(9))
bursts = collections.defaultdict(list)
for m in M.values():
    for l in m.get("waits.txt", "").splitlines():
        due, entry, position, began, ended = map(int, l.split()[:5]); bursts[round(due / 5e6) * 5].append((entry, position, (ended - due) / 1e6, (began - due) / 1e6))
for t, rows in sorted(bursts.items()):
    many = [r for r in rows if r[0] == 0]; waits = [r[2] for r in many]; by = collections.defaultdict(list)
    for r in many: by[owner(r[1], t)].append(r[2])
    slow = collections.Counter(owner(r[1], t) for r in sorted(many, key=lambda r: -r[2])[: len(many) // 50])
    print(f"burst {t}: n {len(many)} p50 {q(waits, .5):.2f} p99 {q(waits, .99):.2f} max {max(waits):.2f} median node's p99 {q([q(v, .99) for v in by.values()], .5):.2f}",
          f"hot {[round(r[2], 2) for r in rows if r[0]]} began late p99 {q([r[3] for r in many], .99):.2f}")
    print("   slowest 2% by owner (count, withheld, used):", *(f"{i}:{n},{cpu(i, t, t + 3, 2):.1f},{cpu(i, t, t + 3, 1):.1f}" for i, n in slow.most_common(5) if i in M))
    print("   withheld mean,worst; used mean:", *(f"{r} {sum(v) / len(v):.2f},{max(v):.1f};{sum(cpu(i, t, t + 2, 1) for i in M if role[i] == r) / len(v):.1f}" for r in ("node", "store", "load") if (v := [cpu(i, t, t + 3, 2) for i in M if role[i] == r])))
if bursts: t = min(bursts); print("steady", threads(t - 20, t - 1)); print("burst", threads(t, t + 2))
print("moves:", *(f"{b['t']}:{n}" for a, b in zip(status, status[1:]) if (n := len(set(map(tuple, b["routes"])) - set(map(tuple, a["routes"]))))), "| shards", len(status[0]["routes"]), len(status[-1]["routes"]))
print("drained:", *(f"{b['t']}:{b['aside']}" for a, b in zip(status, status[1:]) if a["aside"] != b["aside"]))
reports = [json.loads(m["report.json"]) for m in M.values() if "report.json" in m]
print("reports", len(reports), "passed", sum(r["passed"] for r in reports), [r["problems"][:2] for r in reports if not r["passed"]][:2], [r.get("checks") for r in reports[:1]])
for r in reports[:1]:
    print(*(f"{k}={r.get(k)}" for k in "append_ms rows_offered rows_acknowledged longest_write_gap_ms steady_store_dollars_per_hour node_peak_rss_mb".split()))
    print("append p99 by second:", *(f"{s['second']}:{s['append_ms']['p99'] / 1e3:.1f}" for s in r["timeline"] if s.get("append_ms") and s["append_ms"]["p99"] > 800))
    print("median second's p99", q([s["append_ms"]["p99"] for s in r["timeline"] if s.get("append_ms")], .5))
