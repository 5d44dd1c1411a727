"""One machine's share of one run. Every machine gets the same arguments but --index: nodes come first, then stores, then load."""
import argparse, collections, glob, json, os, re, shutil, signal, subprocess as sp, tarfile, threading, time, traceback

p = argparse.ArgumentParser()
for k in "name builds story".split(): p.add_argument(k)
for k in "host home out shape".split(): p.add_argument("--" + k, required=True)
p.add_argument("--index", type=int); p.add_argument("--clusters", type=int, default=1)
p.add_argument("--port", type=int, default=14000); p.add_argument("--share", type=float, default=1); p.add_argument("--small", action="store_true"); p.add_argument("--hot", action="store_true")
p.add_argument("--use"); p.add_argument("--shards", type=int, default=4); p.add_argument("--objects"); p.add_argument("--check-s", type=int, default=60)
a = p.parse_args()
N, S, L = map(int, a.shape.split(","))
role, k = ("node", a.index) if a.index < N else ("store", a.index - N) if a.index < N + S else ("load", a.index - N - S)
UN, US, UL = map(int, (a.use or a.shape).split(","))
if k >= dict(node=UN, store=US, load=UL)[role]: raise SystemExit
G = a.clusters; g, me = k % G, k // G
nodes, stores, loads = (list(range(lo + g, lo + n, G)) for lo, n in ((0, UN), (N, US), (N + S, UL)))
build = a.builds.split(",")[g % len(a.builds.split(","))]
tw, K = f"{a.home}/{'load' if role == 'load' else build}/tidewater", f"{a.home}/keys"
W = f"{a.home}/work{a.index}"; R = W + "/r"; objects = a.objects or W + "/objects"
for d in W, objects: shutil.rmtree(d, ignore_errors=True)
os.makedirs(R)
url = lambda i: f"https://{a.host.format(i)}:{a.port + i}"
secret, token = (open(f"{K}/{f}").read().strip() for f in ("secret", "token"))
buckets = range(4 * len(stores))
where = ["--store", ",".join(f"s3://lake-{b}/{a.name}" for b in buckets), "--endpoint", ",".join(url(stores[b % len(stores)]) for b in buckets)]
env = dict(PATH=os.environ["PATH"], HOME=W, AWS_ACCESS_KEY_ID=f"m{a.index}", AWS_SECRET_ACCESS_KEY=secret, AWS_REGION="us-east-1", AWS_ENDPOINT_URL_S3=url(stores[0]),
           AWS_EC2_METADATA_DISABLED="true", AWS_CA_BUNDLE=K + "/cert.pem")
def say(*w): print(f"{time.time():.2f}", *w, file=open(R + "/rig.txt", "a"))
kids = []
def start(cmd, log, opts=""):
    kids.append(sp.Popen(cmd, env=dict(env, TIDEWATER_JAVA_OPTS=opts), stdin=sp.DEVNULL, stdout=open(f"{R}/{log}.log", "a"), stderr=sp.STDOUT))
    return kids[-1]
def curl(*w, limit=3):
    r = sp.run(["curl", "-sf", "-m", str(limit), "--cacert", K + "/cert.pem", *w], capture_output=True, text=True, env=env)
    return r.stdout if r.returncode == 0 else None
def s3(key, *w, store=0, limit=3):
    return curl("--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "rig:" + secret, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *w,
                f"{url(stores[store % len(stores)])}/rig/{a.name}/{key}", limit=limit)
def until(f, limit=200, pause=.4):
    end = time.time() + limit
    while (v := f()) is None or v is False:
        if time.time() > end: raise TimeoutError()
        time.sleep(pause)
    return v
def put(key, text):
    open(W + "/put", "w").write(str(text)); until(lambda: s3(key, "-T", W + "/put"))
def each(f, items):
    ts = [threading.Thread(target=f, args=(i,)) for i in items]
    [t.start() for t in ts]; [t.join() for t in ts]
def ask(i, path): return curl("-H", "Authorization: Bearer " + token, url(i) + path, limit=2)
def status(i): return json.loads(ask(i, "/v1/status") or "null")
def at(t): time.sleep(max(0, T0 + t - time.time()))
def sample():
    with open(R + "/cpu.txt", "w", buffering=1) as f:
        while True:
            c = list(map(int, open("/proc/stat").readline().split()[1:]))
            print(f"{time.time():.2f}", sum(c[:3]) + c[5] + c[6], c[7], c[4], shutil.disk_usage(objects if os.path.exists(objects) else W).free >> 20, file=f)
            time.sleep(1 - time.time() % 1)
threading.Thread(target=sample, daemon=True).start()
def threads():
    with open(R + "/threads.txt", "w", buffering=1) as f:
        while True:
            time.sleep(1 - time.time() % 1); c = collections.Counter()
            for t in glob.glob(f"/proc/{kids[-1].pid}/task/*") if kids else []:
                try: c[re.sub(r"[-#\d]+$", "", open(t + "/comm").read().strip())[:10]] += int(open(t + "/schedstat").read().split()[0]) // 1000000
                except OSError: pass
            print(json.dumps([round(time.time(), 2), dict(c.most_common(16))]), file=f)
if role == "node": threading.Thread(target=threads, daemon=True).start()

# seconds of load, and the bursts' times
length, bursts = dict(faults=(165, [60, 90, 120, 150]), calm=(97, [60, 90]), roll=(200, [60, 90, 120, 150, 180]), twice=(140, []), trial=(60, [20, 35, 50]))[a.story]
def workload():
    w = json.load(open(f"{a.home}/ten-times.json")); f = .0005 if a.small else a.share * len(nodes) / 30
    hot, ev = w["groups"]; writers = max(2, round(500 * f))
    w.update(duration_s=length, drain_s=70, nodes=len(nodes), workers=64 * len(nodes) // 3, rows_per_s=round(4e6 * f), faults=[], warmup_s=10 if a.story == "trial" else 30)
    hot["jobs"].update(count=writers, writers_per_table=writers); hot["tablets"] = 32 if f >= .5 else 4
    ev["tables"] = round(3e5 * f) - 1; ev["jobs"]["count"] = round(59500 * f)
    many, one = w["checkpoints"]; many["count"] = round(2e4 * f) - 1
    for c in many, one:
        if bursts: c.update(at_s=bursts[0], every_s=15 if a.story == "trial" else 30, times=len(bursts))
    if not bursts: w["checkpoints"] = []
    if a.story == "twice": w["rate_changes"] = [dict(at_s=40, for_s=60, factor=2)]
    json.dump(w, open(W + "/w.json", "w")); return W + "/w.json"
def time_zero():
    global T0
    T0 = float(until(lambda: s3("zero"), pause=1)); say("zero", T0)
def checked():
    at(length); until(lambda: s3("checked"), 300, 1)

def node():
    def up():
        return start(([] if a.small else ["taskset", "-c", "0-3"]) + [tw, "node", *where, "--listen", f"{bind}:{a.port + a.index}", "--advertise", url(a.index), "--dir", W + "/cache", *([] if build == "old" else ["--shards", str(a.shards * len(nodes))]),
            "--tokens-file", K + "/tokens", "--tls-cert", K + "/cert.pem", "--tls-key", K + "/key.pem", "--tls-ca", K + "/cert.pem"], "node", "-Xmx1g -Xms256m -XX:TieredStopAtLevel=1" if a.small else "-Xlog:gc:stdout:timemillis")
    def victims(count):
        """The hot table's owner, and then other nodes that have shards."""
        home = int(until(lambda: s3("home"), 2)); routes = until(lambda: status(a.index), 2)["routes"]
        hot = next(r.get("address") for r in routes if r["start"] <= home < r["end"]); owners = {r.get("address") for r in routes} - {hot}
        return ([hot] + [url(i) for i in nodes[7::4] + nodes if url(i) in owners])[:count]
    each(lambda s: until(lambda: s3("up", store=s)), range(len(stores)))
    n = up(); time_zero()
    if a.story in ("faults", "trial"):
        at(bursts[-2] - 2)
        if url(a.index) in victims(1):
            at(bursts[-2] + .2); n.send_signal(signal.SIGSTOP); say("FAULT frozen"); at(bursts[-2] + 10.2); n.send_signal(signal.SIGCONT)
        at(bursts[-1] - 2)
        if url(a.index) in victims(3):
            at(bursts[-1] + .2); n.kill(); say("FAULT killed"); at(bursts[-1] + 20.2); n = up()
    def my_turn():
        try: until(lambda: me == 0 or s3(f"rolled{me - 1}"), T0 + 125 - time.time()); return True
        except TimeoutError: return False
    if a.story == "roll" and me < 12 and (at(40) or my_turn()):
        n.terminate(); say("FAULT stopping")
        try: n.wait(30)
        except sp.TimeoutExpired: n.kill(); n.wait()
        say("FAULT stopped"); n = up(); until(lambda: ask(a.index, "/readyz")); say("FAULT ready"); put(f"rolled{me}", 1)
    if a.story == "roll" and me == 20 % len(nodes):
        at(160); say("FAULT crawls")
        while time.time() < T0 + length:
            n.send_signal(signal.SIGSTOP); time.sleep(.08); n.send_signal(signal.SIGCONT); time.sleep(.02)
    at(length); open(R + "/metrics.txt", "w").write(ask(a.index, "/metrics") or "")
    checked()
    if n.poll() is not None: say("FAULT exited by itself", n.returncode)
def store():
    start([tw, "blob", "--dir", objects, "--listen", f"127.0.0.1:{a.port + 500 + a.index}", "--tls-listen", f"{bind}:{a.port + a.index}", "--tls-cert", K + "/cert.pem", "--tls-key", K + "/key.pem",
           "--profile", "s3-strict", "--no-sync", "--secret-key-file", K + "/secret"], "store", "-Xmx512m" if a.small else f"@{a.home}/{build}/lib/node.options -Xms3g -Xmx6g")
    until(lambda: s3("up", "-T", K + "/cert.pem", store=me)); time_zero(); checked()
def watch():
    with open(R + "/status.txt", "w", buffering=1) as f:
        for t in range(1, length + 10, 2):
            at(t)
            if s := status(nodes[-1]) or status(nodes[-2]):
                print(json.dumps(dict(t=round(time.time() - T0), aside=s.get("aside"), routes=[(r["start"], r.get("address")) for r in s["routes"]])), file=f)
def load():
    urls = [url(i) for i in nodes[me:] + nodes[:me]]
    bench = [tw, "bench", "--workload", workload(), "--url", ",".join(urls), *where, "--tls", "--partition-by", "day(due_at)", "--token-file", K + "/token", "--ca-file", K + "/cert.pem"]
    until(lambda: bool(s := status(nodes[me])) and len(s["nodes"]) == len(nodes)); say("nodes up")
    # The bench is patched to wait for the file `zero`, so --start only names the namespace.
    b = start(bench + ["--part", f"{me}/{len(loads)}", "--start", "1900000000", "--part-file", f"{W}/{me}.part", "--keep", W + "/b"], "bench")
    until(lambda: os.path.exists(W + "/b/home") or b.poll() is not None); assert b.poll() is None
    say("ready"); put(f"ready{me}", 1)
    if me == 0:
        each(lambda i: until(lambda: s3(f"ready{i}")), range(len(loads)))
        say("all-ready")
        try: until(lambda: bool(s := status(nodes[me])) and s["settled"] and len(s["routes"]) >= a.shards * len(nodes), 60); say("settled")
        except TimeoutError: say("FAULT not settled")
        put("home", open(W + "/b/home").read()); put("zero", int(time.time()) + 5)
    time_zero(); open(W + "/z", "w").write(str(int(T0))); os.rename(W + "/z", W + "/b/zero")
    if me == 0: threading.Thread(target=watch, daemon=True).start()
    try:
        say("offered", b.wait())
        for f in glob.glob(W + "/b/load-*.log") + glob.glob(W + "/b/waits.txt"): shutil.copy(f, R)
        until(lambda: s3(f"{me}.part", "-T", f"{W}/{me}.part", store=me, limit=20), 20)
        each(lambda i: i == me or until(lambda: s3(f"{i}.part", "-o", f"{W}/{i}.part", store=i, limit=30), 90), range(len(loads))); say("have parts")
        share = 0 if a.hot and me == 0 else 50 * me + 25
        m = start(bench + ["--keep", W + "/m", "--check", f"{share}/1000", "--report", R + "/report.json", "--merge", *glob.glob(W + "/*.part")], "merge", "" if a.small else "-Xmx20g")
        try: say("merged", m.wait(a.check_s))
        except sp.TimeoutExpired: say("FAULT check cut off")
    finally:
        put(f"done{me}", 1)
        if me == 0: each(lambda i: until(lambda: s3(f"done{i}"), a.check_s), range(len(loads))); put("checked", 1)
bind = "127.0.0.1" if a.small else "0.0.0.0"
say("began", role, g, build)
try: dict(node=node, store=store, load=load)[role]()
except Exception: say("FAULT of the rig", repr(traceback.format_exc()))
say("ended")
for f in glob.glob(R + "/*.log"):
    if os.path.getsize(f) > 1 << 20: os.truncate(f, 1 << 20)
with tarfile.open(W + "/r.tgz", "w:gz") as t: t.add(R, ".")
shutil.move(W + "/r.tgz", f"{a.out}/{a.name}.tgz")
time.sleep(6 if role == "store" else 3)
for kid in kids: kid.kill()
