"""A batch whose command has `expires`, and so needs no deadline, is sent after that time and gets 410, which the manual calls final.
Most clocks are then set back by 20 s, and a held copy of the same request arrives.

Right: the copy does nothing. With --control, no clock is set. HOW=header gives the request that time as a deadline too.
"""
from kit import *


def check(binaries, directory, is_control):
    cluster = Cluster(binaries, directory, pausable=[1, 2, 3], postgres="PG" in os.environ)
    cluster.start_all()
    Crowd(cluster, [7]).until_playing()
    expires = int(cluster.ask("/v1/time")["world_time"]) + 100
    headers = {"Authorization": f"Bearer {cluster.key}", "Content-Type": "application/json"}
    headers |= {"Surefoot-Not-After": str(expires)} if os.getenv("HOW") == "header" else {}

    def send():
        link = http.client.HTTPConnection(address(1), 7600, 20)
        link.request("POST", "/v1/commands", json.dumps([{"session": "7", "key": "knock", "hex": struct.pack("<Q8x", 1000).hex(), "expires": expires}]), headers)
        answer = link.getresponse()
        body = json.load(answer)
        return body[0]["status"] if answer.status == 200 else answer.status

    time.sleep(3.5)
    if (first := send()) not in (410, 503):
        raise NotReached(f"the first copy got {first}")
    cluster.command(7, "later", 1)
    for server in [] if is_control else cluster.ids:
        with open(directory / f"paused-ns-{server}", "r+b") as file:
            file.write(struct.pack("<q", 20 * 10**9))
    time.sleep(3)
    second = send()
    time.sleep(1)
    if (total := cluster.sums([7])[7]) != 1:
        raise Bug(f"the command got {first}, and its late copy {second}: the player's sum is {total}, and not 1")
    return f"the command got {first}, and its late copy {second}"


main(check)
