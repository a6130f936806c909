#!/bin/bash
# run.sh PART: compares ./kettle+old, +view and +rush. Needs ./kettle-lab, and 32 cores.
export PATH=$PATH:/usr/sbin AWS_EC2_METADATA_DISABLED=true
lab() {
	v=$1 row=$2; shift 2; out=$(mktemp -d)
	$ON ./kettle-lab run scenarios/$row.toml --kettle $PWD/kettle+$v --out $out --keep-logs "$@" >$out.txt 2>&1 & job=$! huge=0
	while kill -0 $job 2>/dev/null; do sleep 0.5; huge=$(awk -v h=$huge '/ShmemHuge/{g=int($2/2^20); print (g>h?g:h)}' /proc/meminfo); done
	seal=$(grep -ho 'last_piece=[0-9]*ms' $out/node-logs/* | tr -dc '0-9\n' | sort -n | awk '{a[NR]=$1}END{print a[int((NR+1)/2)]"/"a[NR]}')
	echo "$row $v $(tail -1 $out.txt | sed 's/result: worst.floor=//;s/origin.size=[01].000 //;s/unfinished=0 ok=true//;s/.GiB//') H$huge S$seal"
}
case $1 in
1) for v in old rush; do lab $v cold-60; done ;;
2) for v in old rush; do lab $v line-rate; done ;;
3) GOMAXPROCS=4 lab rush site-1000 --set repo.size=24MiB ;;
4) for v in old view rush view rush; do lab $v line-rate --set site.nodes=2 --set repo.size=512MiB --set links.origin=120MB; done ;;
5) ./kettle-lab speed --work late,hub --holders 1 --repeats 2 --kettle ./kettle+view,./kettle+rush 2>&1 | tr -s ' -' ;;
6) unshare -n sh -c 'ip link set lo up; sh experiments/cores/cap.sh 5gbit 100gbit; ./kettle-lab speed --work late --holders 1 --repeats 2 --kettle ./kettle+rush' 2>&1 | tr -s ' -' ;;
esac
