#!/usr/bin/env python3
"""flip 'WORKLOAD args' SECONDS VARIANT...: alternates variants ('3=1,4=2') within one run."""
import mmap,os,sys,subprocess,time,random,signal,statistics as S
w=sys.argv[1].split(); V=sys.argv[3:]; P='build/knobs'
open(P,'wb').write(bytes(4096)); f=open(P,'r+b'); k=memoryview(mmap.mmap(f.fileno(),4096)).cast('q')
def cpu():
    f=list(map(int,open('/proc/stat').readline().split()[1:9])); return (f[3]+f[4])*10
def setv(v):
    d=dict(map(int,x.split('=')) for x in (os.environ.get('ALL','')+','+v).split(',') if x)
    for i in range(64): k[i]=d.get(i,0)
setv('')
p=subprocess.Popen([os.environ.get('BIN','build/bin/sluice'),'bench',f'bench/workloads/{w[0]}.json','--steps','20000',*w[1:]],env=dict(os.environ,KNOBS=P),stdout=subprocess.DEVNULL,stderr=subprocess.PIPE)
def until(n):
    while k[128]<n:
        if p.poll() is not None: sys.exit('DIED '+p.stderr.read().decode()[-600:])
        time.sleep(.0007)
    return k[128],k[129],cpu(),time.time(),int([l for l in open('/proc/net/snmp') if l[:4]=='Tcp:'][1].split()[10])
a=until(5);b=until(10); n=max(3,round(.12/((b[1]-a[1])/1e9/(b[0]-a[0]))))
out={v:[] for v in V}; end=time.time()+float(sys.argv[2])
while time.time()<end:
    for v in random.sample(V,len(V)):
        setv(v); a=until(k[128]+2); b=until(a[0]+n); s=b[0]-a[0]
        out[v].append(((b[1]-a[1])/1e6/s,((b[3]-a[3])*32000-(b[2]-a[2]))/s,(b[4]-a[4])/s))
p.send_signal(signal.SIGINT); p.wait()
print('#',*w,os.environ.get('ALL',''),len(out[V[0]]),'rounds of',n,'steps')
for v in V:
    r=[x[0]/y[0] for x,y in zip(out[V[0]],out[v])]; c=[y[1]/x[1] for x,y in zip(out[V[0]],out[v])]
    e=lambda z:f'{100*(S.median((a*b)**.5 for a in z for b in z)-1):+5.1f}% ±{148*S.median(abs(a-S.median(z)) for a in z)/len(z)**.5:.1f}'
    print(f"{v or 'as is':26}{1000/S.mean(x[0] for x in out[v]):7.1f}/s {e(r)}   cpu {S.mean(x[1] for x in out[v]):6.0f} {e(c)}  packets {S.mean(x[2] for x in out[v]):.0f}",flush=True)
