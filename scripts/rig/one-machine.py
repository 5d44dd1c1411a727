#!/usr/bin/env python3
"""run.py WORKLOAD [opts]: one deployed run, summarised in few characters."""
import json, os, re, shutil, subprocess as sp, sys, threading, time, glob, collections
w=sys.argv[1]; w=w if '/' in w else f'workloads/{w}.json'
d='/tmp/rigrun'; shutil.rmtree(d,ignore_errors=True); rep='/tmp/rig.json'
if os.path.exists(rep): os.remove(rep)
opts=sys.argv[2:]
if '--check' not in opts: opts+=['--check','0/100']
p=sp.Popen(['timeout',os.environ.get('LIMIT','270'),'./tidewater','bench','--workload',w,'--deployed','--keep',d,'--report',rep,*opts],stdout=open('/tmp/rig.out','w'),stderr=sp.STDOUT)
S=[]
while p.poll() is None:
    c=collections.Counter()
    for f in glob.glob(d+'/node-*.pid'):
        try:
            for t in glob.glob('/proc/%s/task/*'%open(f).read().strip()):
                try: c[re.sub(r'[-#\d]+$','',open(t+'/comm').read().strip())[:10]]+=int(open(t+'/schedstat').read().split()[0])
                except OSError: pass
        except OSError: pass
    S.append((time.time(),c)); time.sleep(.4)
print('##',*sys.argv[1:])
if not os.path.exists(rep): print(open('/tmp/rig.out').read()[-1500:]); shutil.rmtree(d,ignore_errors=True); sys.exit()
r=json.load(open(rep)); q=lambda x:'%d/%d/%d'%(x['p50'],x['p99'],x['max']) if x and x.get('count') else '-'
print('passed',r['passed'],str(r['problems'])[:200] if not r['passed'] else '','ckpt',q(r['checkpoint_ms']),'append',q(r['append_ms']),'committed',q(r.get('until_committed_ms')),'gap',r['longest_write_gap_ms'])
print('bursts',*[f"{b['at_s']:.0f}:n{b['checkpoint_ms']['count']}:{q(b['checkpoint_ms'])}" for b in r['bursts']][:12])
print(*[f'{k}={r.get(k)}' for k in 'node_cpu_cores_before_burst node_cpu_ms_per_checkpoint steady_store_dollars_per_hour node_peak_rss_mb'.split()],'slow',len(r['stalls']['slow_seconds']) if 'stalls' in r else '?','limited',str(r['limited_by'])[:160])
print('scan',q(r.get('scan_ms')),*[f'{k}={r.get(k)}' for k in 'store_dollars_per_hour oldest_unmerged_s node_cpu_cores'.split()],'calm',r.get('stalls',{}).get('calm_burst_ms'),'worst',r.get('stalls',{}).get('worst_burst_ms'),flush=True)
if r['faults']: print(sp.run(['scripts/timeline',rep,d],capture_output=True,text=True).stdout[:800])
elif len(S)>60:
    tot=lambda i,j:sum(S[j][1].values())-sum(S[i][1].values())
    b=r['bursts'][0] if r['bursts'] else None
    # the burst is where the workers' CPU rises most
    k=next((n for n in S[-1][1] if 'worker' in n),None) or next((n for s in S for n in s[1] if 'worker' in n),None)
    lo=min(90,len(S)//2); i=max(range(lo,len(S)-8),key=lambda i:(S[i+3][1][k]-S[i][1][k])/(S[i+3][0]-S[i][0]))-2
    a=i-30; st={n:(S[i][1][n]-S[a][1][n])/1e9/(S[i][0]-S[a][0]) for n in S[i][1]}
    print('steady',*[f'{n}={v:.2f}' for n,v in sorted(st.items(),key=lambda x:-x[1])[:10]])
    if b:
        j=i+8; bu={n:((S[j][1][n]-S[i][1][n])/1e9-st.get(n,0)*(S[j][0]-S[i][0]))*1e6/b['checkpoint_ms']['count'] for n in S[j][1]}
        print('burst us',*[f'{n}={v:.0f}' for n,v in sorted(bu.items(),key=lambda x:-x[1])[:10]])
shutil.rmtree(d,ignore_errors=True)
