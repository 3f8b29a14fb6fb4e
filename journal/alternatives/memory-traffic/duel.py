#!/usr/bin/env python3
"""duel 'WORKLOAD args' SECONDS BINARY[:knobs]...: a cluster for each, which take turns of a few steps."""
import mmap,os,sys,subprocess,time,random,signal,ctypes,statistics as S
w=sys.argv[1].split(); V=sys.argv[3:]; libc=ctypes.CDLL(None)
def cpu():
    f=list(map(int,open('/proc/stat').readline().split()[1:9])); return (f[3]+f[4])*10
class Run:
    def __init__(s,i,v):
        b,_,kn=v.partition(':'); P=f'build/knobs{i}'; open(P,'wb').write(bytes(4096)); f=open(P,'r+b'); s.m=mmap.mmap(f.fileno(),4096); s.k=memoryview(s.m).cast('q'); s.k[127]=11; s.out=[]
        for x in filter(None,kn.split(',')): a,c=x.split('='); s.k[int(a)]=int(c)
        s.p=subprocess.Popen([b,'bench',f'bench/workloads/{w[0]}.json','--steps','20000',*w[1:]],env=dict(os.environ,KNOBS=P),stdout=subprocess.DEVNULL,stderr=subprocess.PIPE)
    def allow(s,n):
        s.k[127]=n; libc.syscall(202,ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(s.m))+127*8),1,1<<30,0,0,0)
    def until(s,n):
        while s.k[128]<n:
            if s.p.poll() is not None: sys.exit('DIED '+s.p.stderr.read().decode()[-600:])
            time.sleep(.0007)
        return s.k[128],s.k[129],cpu(),time.time()
R=[]
try:
    for i,v in enumerate(V):
        r=Run(i,v); R.append(r); a=r.until(5); b=r.until(10)
        if i==0: per=(b[1]-a[1])/1e9/(b[0]-a[0]); n=max(4,round(.15/per))
    end=time.time()+float(sys.argv[2])
    while time.time()<end:
        for r in random.sample(R,len(R)):
            at=r.k[127]; r.allow(at+n+3); a=r.until(at+1); b=r.until(at+1+n); s=b[0]-a[0]; r.until(at+n+2); time.sleep(per)
            r.out.append(((b[1]-a[1])/1e6/s,((b[3]-a[3])*32000-(b[2]-a[2]))/s))
finally:
    for r in R: r.p.send_signal(signal.SIGINT)
    time.sleep(.05)
    for r in R: r.allow(0); r.p.wait()
print('#',*w,len(R[0].out),'rounds of',n,'steps')
for v,r in zip(V,R):
    e=lambda z:f'{100*(S.median((a*b)**.5 for a in z for b in z)-1):+5.1f}% ±{148*S.median(abs(a-S.median(z)) for a in z)/len(z)**.5:.1f}'
    print(f"{v:26}{1000/S.mean(x[0] for x in r.out):7.1f}/s {e([x[0]/y[0] for x,y in zip(R[0].out,r.out)])}   cpu {S.mean(x[1] for x in r.out):6.0f} {e([y[1]/x[1] for x,y in zip(R[0].out,r.out)])}",flush=True)
