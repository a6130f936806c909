#!/bin/bash
# run.sh PART: compares the options that a program's name selects; see cpu.Trial. Needs ./kettle and ./kettle-lab, and 32 cores.
export PATH=$PATH:/usr/sbin AWS_EC2_METADATA_DISABLED=true
lab() {
	v=$1 row=$2; shift 2; ln -f kettle kettle+$v; out=$(mktemp -d)
	$ON ./kettle-lab run scenarios/$row.toml --kettle $PWD/kettle+$v --out $out --keep-logs "$@" >$out.txt 2>&1 & job=$! huge=0
	while kill -0 $job 2>/dev/null; do sleep 0.5; huge=$(awk -v h=$huge '/ShmemHuge/{g=int($2/2^20); print (g>h?g:h)}' /proc/meminfo); done
	seal=$(grep -ho 'last_piece=[0-9]*ms' $out/node-logs/* | tr -dc '0-9\n' | sort -n | awk '{a[NR]=$1}END{print a[int((NR+1)/2)]"/"a[NR]}')
	echo "$row $v $(tail -1 $out.txt | sed 's/result: worst.floor=//;s/origin.size=[01].000 //;s/unfinished=0 ok=true//;s/.GiB//') H$huge S$seal"
}
case $1 in
1)
	for i in $(seq 16); do taskset -c 0-7 sh -c 'while :; do :; done' & spinners="$spinners $!"; done
	for i in 1 2; do for v in old none queue wait; do ON="taskset -c 0-7" lab $v one-to-one --set repo.size=1GiB --set repo.shards=8; done; [ $SECONDS -gt 30 ] && break; done
	kill $spinners ;;
2) for v in old rush+huge; do lab $v cold-60; done ;;
3) lab old site-1000 --set repo.size=24MiB ;;
4) lab queue site-1000 --set repo.size=24MiB ;;
5) lab none site-1000 --set repo.size=24MiB ;;
6) for v in old none queue wait rush huge; do lab $v line-rate --set repo.size=1GiB; done ;;
esac
