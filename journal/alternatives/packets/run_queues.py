import re,collections,sys
q=collections.defaultdict(set); cur={}; where={}; snaps=[]; nxt=None; mig=collections.Counter(); waking=set(); W=collections.Counter(); idle_since={}; spells=[]
for l in open(sys.argv[1]):  # perf script -F comm,tid,cpu,time,event,trace
    m=re.match(r'\s*(.*?)\s+(-?\d+) \[(\d+)\]\s+([\d.]+):\s+sched:(\w+): (.*)',l)
    if not m: continue
    c,t,e,r=int(m[3]),float(m[4]),m[5],m[6]
    def put(p,cpu):
        if p in where: q[where[p]].discard(p)
        if cpu is None: where.pop(p,None)
        else: where[p]=cpu; q[cpu].add(p)
    if e=='sched_switch':
        p,st,n=re.search(r'prev_pid=(\d+).*prev_state=(\S+).*next_pid=(\d+)',r).groups(); p=int(p);n=int(n)
        if p: put(p,c if st[0]=='R' else None)
        if n: put(n,c)
        cur[c]=n
        if n==0: idle_since[c]=(t,sum(max(0,len(x)-1) for x in q.values()))
        elif p==0 and c in idle_since: spells.append((t-idle_since[c][0],idle_since[c][1]))
    elif e=='sched_waking': waking.add(int(re.search(r'pid=(\d+)',r)[1]))
    elif e=='sched_wakeup':
        p,tc=map(int,re.search(r'pid=(\d+).*target_cpu=(\d+)',r).groups()); waking.discard(p)
        W[r.split()[0],'idle' if not q[tc] else 'busy, others idle' if sum(not q[i] for i in range(32))>2 else 'busy']+=1; put(p,tc)
    else:
        p,d=map(int,re.search(r'pid=(\d+).*dest_cpu=(\d+)',r).groups()); mig['wake' if p in waking else 'balance']+=1
        if p in where and p not in waking: put(p,d)
    if nxt is None: nxt=t+.1
    if t>nxt: nxt+=.001; snaps.append([len(q[i]) for i in range(32)])
for s in snaps[100:160]: print(''.join(f'{x:3}' if x else '  .' for x in s),sum(s))
print(mig,sorted(W.items()))
for lo,hi in((0,1e-4),(1e-4,5e-4),(5e-4,2e-3),(2e-3,1)): x=[s for s in spells if lo<=s[0]<hi]; print(hi,len(x),sum(s[0] for s in x),sum(s[1] for s in x)/len(x))
