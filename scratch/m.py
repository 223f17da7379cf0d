#!/usr/bin/env python3
# m.py KEYS COMMON  name=args ... / name=args ...   ("/" ends a wave that runs side by side)
import sys,subprocess,json,os,shlex
keys=sys.argv[1].split(','); common=shlex.split(sys.argv[2])
gen=os.path.abspath(os.path.join(os.path.dirname(__file__),'..','bin','turntable')); out=[]
def wave(items):
    ps=[]
    for i,it in enumerate(items):
        n,a=it.split('=',1); f=open(f'/tmp/m{os.getpid()}-{i}.log','w+')
        ps.append((n,f,subprocess.Popen([gen,'bench','--binary',os.path.abspath('bin/turntable'),'--base-port',str(int(os.environ.get('BP',11000))+1000*i),'--seed',str(os.getpid())]+common+shlex.split(a),stdout=f,stderr=f)))
    for n,f,p in ps:
        rc=p.wait(); f.seek(0); t=f.read()
        try:
            l=[x for x in t.splitlines() if 'all_p99_ms' in x][-1]
            s=json.loads(l[l.index('{'):]) if '{' in l else dict(x.split('=') for x in l.split() if '=' in x)
            out.append(n+' '+' '.join('%.4g'%float(s[k]) if k in s else '-' for k in keys)+(f' RC{rc}' if rc else ''))
        except Exception as e: out.append(f'{n} RC{rc} '+t[-200:])
cur=[]
for a in sys.argv[3:]+['/']:
    if a=='/': wave(cur); cur=[]
    else: cur.append(a)
print('\n'.join(out))
