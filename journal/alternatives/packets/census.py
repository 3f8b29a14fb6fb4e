#!/usr/bin/env python3
import mmap,os,sys,subprocess,time,signal,ctypes,re,collections
w=sys.argv[1].split(); libc=ctypes.CDLL(None); P='build/knobs'
open(P,'wb').write(bytes(4096)); f=open(P,'r+b'); m=mmap.mmap(f.fileno(),4096); k=memoryview(m).cast('q'); k[127]=6
for x in filter(None,sys.argv[3].split(',')): a,c=x.split('='); k[int(a)]=int(c)
p=subprocess.Popen(['build/bin/sluice','bench',f'bench/workloads/{w[0]}.json','--steps','20000',*w[1:]],env=dict(os.environ,KNOBS=P),stdout=subprocess.DEVNULL)
def allow(n): k[127]=n; libc.syscall(202,ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(m))+127*8),1,1<<30,0,0,0)
def snap(n):
    while k[128]<n: time.sleep(.01)
    time.sleep(.7); L=subprocess.run('ss -tin state established'.split(),capture_output=True,text=True).stdout.split('\n')[1:]; d={}
    for a,b in zip(L[::2],L[1::2]):
        v=dict(x.split(':',1) for x in b.split() if ':' in x); d[tuple(a.split()[2:4])]=[int(v.get(x,0)) for x in('bytes_sent','data_segs_out','segs_out','bytes_received','bytes_retrans')]
    return d
N=int(sys.argv[2]); a=snap(5); allow(6+N); b=snap(5+N); p.send_signal(signal.SIGINT); allow(0); p.wait()
cnt=collections.Counter(x[0] for x in b); vol=collections.Counter()
for x,v in b.items(): vol[x[0]]+=v[3]
srv={x for x,c in cnt.items() if c>5 and x.split(':')[1].startswith('20')}; top=max(vol[x] for x in srv)
T=collections.defaultdict(lambda:[0]*5)
for x,v in b.items():
    v=[i-j for i,j in zip(v,a.get(x,[0]*5))]; s=x[0] in srv; port=x[0] if s else x[1]
    up,down=(v[3],v[0]) if s else (v[0],v[3])
    kind=('put' if up>down else 'get') if vol[port]>top/8 else 'feed' if max(up,down)>N*20000 else 'ctl'
    t=T[kind,'srv' if s else 'cli']; t[0]+=1;t[1]+=v[0];t[2]+=v[1];t[3]+=v[2]-v[1];t[4]+=v[4]
for x,t in sorted(T.items()): print(x,'conns',t[0],'MB',round(t[1]/N/1e6,1),'segs',t[2]//N,'acks',t[3]//N,'retransMB',round(t[4]/N/1e6,1))
