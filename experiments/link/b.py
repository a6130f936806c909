#!/usr/bin/env python3
# run inside unshare -n
import argparse,os,subprocess as sp,time,json,shutil,tempfile,threading,socket,concurrent.futures as cf
a=argparse.ArgumentParser()
for n,d in dict(mode='late',gib=4.0,shards=16,holders=1,reps=3,dir='/dev/shm',perf='',tc='',tls=0,line=0,mtu=65536,cg=0,hdir='/dev/shm',curl=2).items(): a.add_argument('--'+n,default=d,type=type(d))
a.add_argument('bins',nargs='+'); a=a.parse_args()
S=os.path.dirname(os.path.abspath(__file__)); sh=lambda c:sp.run(c,shell=True,check=True)
assert len(open('/proc/net/dev').read().split('eth'))==1
sh(f'ip link set lo up mtu {a.mtu}')
if a.tc: sh(a.tc)
T=tempfile.mkdtemp(dir='/dev/shm',prefix='link'); D=tempfile.mkdtemp(dir=a.dir,prefix='link'); procs=[]; H=tempfile.mkdtemp(dir=a.hdir,prefix='link')
def cpu(p): f=open(f'/proc/{p.pid}/stat').read().split(); return (int(f[13])+int(f[14]))/100
def lo(): return int([l for l in open('/proc/net/dev') if 'lo:' in l][0].split(':')[1].split()[0])
def par(cs):
    with cf.ThreadPoolExecutor(16) as e: list(e.map(sh,cs))
HUB=('https' if a.tls else 'http')+'://127.0.0.1:8080'
os.environ['HF_ENDPOINT']=HUB
def serve(b,d,ip,seed,n):
    b,*env=b.split(':')
    p=sp.Popen([b,'serve','--data',d,'--site','s','--listen',ip+':7480','--join',seed+':7480','--key-file',T+'/key','--hub',HUB,'--endpoint',ip+':7490'],stderr=open(T+'/log','a'),env={**os.environ,**dict(e.split('=',1) for e in env)}); procs.append(p)
    for _ in range(400):
        r=sp.run([b,'status','--data',d,'--json'],capture_output=True)
        if r.returncode==0 and json.loads(r.stdout)['members']>=n: return p
        time.sleep(.05)
    raise SystemExit(open(T+'/log').read()[-2000:])
if a.cg:  # inside our own, so that its limits still hold
    CG='/sys/fs/cgroup/memory'+[l for l in open('/proc/self/cgroup') if ':memory:' in l][0].strip().split(':')[2]+'/linktest'
    os.mkdir(CG)
try:
    if a.cg: sh(f'echo {a.cg}M > {CG}/memory.limit_in_bytes')
    R=T+'/r'; os.mkdir(R); each=int(a.gib*1024)//a.shards; names=[f'{i:02}.bin' for i in range(a.shards)]; k=max(16//a.shards,1)
    par(f'dd if=/dev/urandom of={R}/{n} bs=1M count={each//k} seek={j*(each//k)} conv=notrunc status=none' for n in names for j in range(k))
    sh(f'umask 077; {a.bins[0].split(":")[0]} keygen > {T}/key'); tls=[]
    if a.tls:
        sh(f'openssl req -x509 -newkey rsa:2048 -nodes -keyout {T}/k -out {T}/c -subj /CN=x -addext subjectAltName=IP:127.0.0.1 2>/dev/null'); tls=[T+'/c',T+'/k']; os.environ['SSL_CERT_FILE']=os.environ['CURL_CA_BUNDLE']=T+'/c'
    procs.append(sp.Popen([S+'/hubd',R]+tls,stderr=sp.DEVNULL))
    while socket.socket().connect_ex(('127.0.0.1',8080)): time.sleep(.1)
    for _ in range(a.curl):
        t=time.time(); par(f'curl --noproxy "*" --http1.1 -sS -o {D}/{n} {HUB}/{n}' for n in names); print(f'curl {time.time()-t:.2f}',end=' '); par(f'rm {D}/{n}' for n in names)
    print()
    for bi,spec in enumerate(a.bins):
        b=spec.split(':')[0]; net=f'127.9.{bi}.'; hs=[]; target='o/m'
        if a.mode=='late':
            hs=[serve(spec,f'{H}/h{i}',net+str(i+1),net+'1',i+1) for i in range(a.holders)]
            for i in range(a.holders): sh(f'{b} pull --data {H}/h{i} o/m --to {H}/h{i}/o >/dev/null 2>&1')
        res=[]
        for r in range(a.reps):
            ip=net+str(10+r); p=serve(spec,D+'/d',ip,net+'1' if hs else ip,len(hs)+1); time.sleep(.6)
            if a.hdir!='/dev/shm': par(f'dd if={H}/h{i}/o/{n} iflag=nocache count=0 status=none' for n in names for i in range(len(hs)))
            if a.cg: open(CG+'/cgroup.procs','w').write(str(p.pid))
            pf=a.perf and r==a.reps-1 and [sp.Popen(f'exec perf record -q -g -F 999 -p {x.pid} -o {a.perf}{n}.perf'.replace('exec ','').split()) for n,x in zip('rs',[p]+hs)]
            if pf: time.sleep(1)
            sh(f'{S}/warm {int(a.gib)+1}'); c0,h0,l0,t=cpu(p),sum(map(cpu,hs)),lo(),time.time(); line=[]; done=threading.Event()
            def watch():
                l=l0
                while not done.wait(a.line/1000 or 99): n=lo(); line.append(f'{(n-l)/1e6/a.line:.0f}/'+str(int(open('/proc/net/sockstat').read().split()[5])//2)); l=n
            threading.Thread(target=watch).start()
            c=sp.Popen([b,'pull','--data',D+'/d',target,'--to',D+'/o','--timeout','60s'],stdout=sp.DEVNULL,stderr=open(T+'/err','w')); _,st,ru=os.wait4(c.pid,0); t=time.time()-t; done.set()
            assert st==0,open(T+'/err').read()
            rss=int([l for l in open(f'/proc/{p.pid}/status') if 'HWM' in l][0].split()[1])>>10
            res.append(f'{t:.2f}s {(cpu(p)-c0+ru.ru_utime+ru.ru_stime)/a.gib:.2f}+{(sum(map(cpu,hs))-h0)/a.gib:.2f} {rss}M H'+str(int([l for l in open('/proc/meminfo') if 'ShmemHuge' in l][0].split()[1])>>10))
            if a.line and r==a.reps-1: print('   ',*line)
            for x in pf or []: x.send_signal(2); x.wait()
            p.terminate(); p.wait(); par(f'cmp {R}/{n} {D}/o/{n}' for n in names); shutil.rmtree(D+'/d'); par(f'rm {D}/o/{n}' for n in names); shutil.rmtree(D+'/o')
        print(os.path.basename(spec),' | '.join(res),flush=True)
        for i,h in enumerate(hs): h.kill(); h.wait(); shutil.rmtree(f'{H}/h{i}')
finally:
    for p in procs: p.kill(); p.wait()
    if a.cg: print(open(CG+'/memory.oom_control').read().split()[-2:]); os.rmdir(CG)
    shutil.rmtree(T); shutil.rmtree(H); shutil.rmtree(D)
