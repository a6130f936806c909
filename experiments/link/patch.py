import os
def sub(p,*ab):
    p='internal/'+p; s=open(p).read()
    for a,b in zip(ab[::2],ab[1::2]):
        assert a in s,(p,a); s=s.replace(a,b,1)
    s=s.replace('import (','import (\n"github.com/kettle-swarm/kettle/internal/knob"',1)
    open(p,'w').write(s)
os.mkdir('internal/knob'); open('internal/knob/t.go','w').write('''package knob
import ("os";"strconv")
func I(n string,d int) int { if v,err:=strconv.Atoi(os.Getenv(n));err==nil {return v}; return d }
var Tight,NoTry,NewC,Direct,NoQ,FPR,NoHuge,CR=I("TIGHT",0),I("NOORD",0),I("NEWC",3),I("DIRECT",0),I("NOQ",0),I("FPR",4),I("NOHUGE",0),I("CR",150)
''')
sub('node/cpu/cores.go','	loosenTimers()\n','	if knob.Tight==0 {loosenTimers()}\n')
sub('core/swarm/meet.go','maxNewConnections*','knob.NewC*','s.intake/coreRate','s.intake/float64(knob.CR)/1e6')
sub('storage/direct.go','< s.minDirectPiece','< s.minDirectPiece && knob.Direct==0')
sub('core/swarm/pick.go','case s.intake >','case knob.NoTry==0 && s.intake >')
sub('storage/vfs/os.go','	q.writers.Add(1)\n','''if knob.NoQ>0 { q.once.Do(func(){q.c=make(chan int,knob.NoQ)}); q.writers.Add(1); q.c<-1; write(); <-q.c; if int(q.writers.Add(-1))>=knob.NoQ {runtime.Gosched()}; return }
	q.writers.Add(1)\n''','	writers atomic','once sync.Once\nc chan int\n	writers atomic')
sub('transport/queue.go','framesPerRead*frameLength','int64(knob.FPR)*frameLength')
