"""Nine nodes 90 ms apart fail lone writes through proxies in a rolling restart. --planned and --n=5 pass. --control (no restart) still fails about 1 in 275."""
from rig import *
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
W=[("SET","v"),("HSET","f","v"),("SETNX","v"),("PAWL.SET","1","v")]
def scenario(rig):
    n,ms=option("n",9),option("ms",90)
    relays=rig.relay([*range(n),20],range(n)); relays.round_trip=ms/1000
    rig.form("abcde" if n==5 else "abcabcabc",shards=16,flags=["--round-trip-ms",ms]*flag("planned"))
    P=range(6000,6003)
    for p in P: rig.remote_proxy(20,p)
    time.sleep(4); done=[]; T=Counter()
    def one(j):
        c=Client(socket.create_connection((ip(20),P[j%3]),30)); i=0
        while not done:
            i+=1; v,*r=W[(i+j)%4]; t=time.monotonic(); x=c(v,f"k{j}:{i}",*r); w=x.split()[0] if isinstance(x,Error) else "ok"; T[w]+=1
            if w!="ok": say(v,w,round(time.monotonic()-t,2)); time.sleep(.3)
    R=ThreadPoolExecutor(9).map(one,range(9)); time.sleep(3)
    for node in range(5):
        if CONTROL: time.sleep(6); continue
        assert until(lambda: rig.pawl("status","--can-stop",node)[0]==0,30)
        say("stop",node); rig.kill(node,how=signal.SIGTERM); say("start"); rig.start(node)
        assert until(lambda: rig.ready(node,"/readyz/disk"),30)
    done.append(1); list(R); say(dict(T)); return set(T)!={"ok"}
main(scenario)
