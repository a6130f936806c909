# cap.sh FLOW TOTAL: caps each flow on loopback, by its receiver's port
(echo qdisc add dev lo root handle 1: htb; echo class add dev lo parent 1: classid 1:1 htb rate $2 burst 4m cburst 4m quantum 70000
for i in $(seq 0 255); do echo class add dev lo parent 1:1 classid 1:$((i+100)) htb rate 1mbit ceil $1 cburst 256k quantum 70000; echo filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport $((2*i)) 0x1fe flowid 1:$((i+100)); done) | tc -batch -
