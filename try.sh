run() { m=$1; r=$2; shift 2; env "$@" target/release/tally bench --json --mode $m --rate $r --seconds 5 2>/dev/null | python3 -c "
import json,sys
r=json.load(sys.stdin)['$m']; c=r['cpu_us_by_role']
print('$m $r $*: p50 %.0f p99 %.0f cpu %.1f f %.1f a %.1f l %.1f fl %.0f'%(r['p50_ms'],r['p99_ms'],r['cpu_us_per_checkin'],c['front'],c['aggregator'],c['ledger'],r['floor_us']))"; }
grep -m1 'model name' /proc/cpuinfo; lscpu -e | tail -2
run direct 6000 X=1
run direct 6000 ROUND=4
run direct 6000 ROUND=4 EVENTS=4000
run direct 6000 ROUND=4 EVENTS=4000 APART=1 DEFER=1
run direct 6000 ROUND=4 EVENTS=4000 APART=1 DEFER=1 PIN=1
run direct 6000 ROUND=6 EVENTS=4000 APART=1 DEFER=1 LINGER=30
run pooled 34000 X=1
run pooled 34000 ROUND=4 APART=1
run pooled 34000 ROUND=4 APART=1 PIN=1
