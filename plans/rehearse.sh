#!/bin/sh
# Plays a plan on this machine, with a network namespace for each of its machines, and ends as the
# first of them does. It leaves each one's files in the current directory.
#
#     unshare --net --mount plans/rehearse.sh LAB MACHINES PLAN [FLAGS OF `fleet`]
#
# MTU is that of the links. The machine numbered DOOMED is destroyed DOOMED_AT_S seconds into play.
lab=$1; last=$(($2 - 1)); shift 2
PATH=$PATH:/usr/sbin:/sbin
set -e
[ -z "$(ip -o link show up)" ] || { echo "run this under: unshare --net --mount" >&2; exit 2; }
mount -t tmpfs tmpfs /run
ip link add switch up type bridge
for i in $(seq 0 $last); do
    ip netns add m$i
    ip link add port$i up mtu ${MTU:-1500} master switch type veth peer name eth0 mtu ${MTU:-1500} netns m$i
    printf 'link set lo up\nlink set eth0 up\naddress add 10.0.0.%s/24 dev eth0\n' $((10 + i)) | ip -n m$i -batch -
done
hosts=$(seq -s, -f 10.0.0.%g 10 $((10 + last)))
for i in $(seq 0 $last); do
    ip netns exec m$i "$lab" fleet "$@" --hosts $hosts --index $i --out out$i --data data$i --no-pin >log$i 2>&1 &
    eval pid$i=$!
done
set +e
if [ -n "$DOOMED" ]; then
    for _ in $(seq 1200); do grep -q 'play begins' log0 && break; sleep 0.1; done
    sleep $((DOOMED_AT_S + 1))
    ip link del port$DOOMED
    eval kill -KILL '$'pid$DOOMED
fi
wait $pid0; code=$?
wait
tail -n 100 log*
exit $code
