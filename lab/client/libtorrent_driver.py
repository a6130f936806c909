"""Drives libtorrent for the lab, as a daemon and a command that calls it.

    create FILE TORRENT         hash FILE into a v2-only torrent
    serve DATA LISTEN PEER...   run one session
    call DATA WANTS             wait until the session has the JSON list WANTS

Each command imports for itself, so that `call` starts as fast as Python can.
"""

import os
import sys

PIECE_SIZE = 4 << 20
POLL_SECONDS = 0.02
REDIAL_SECONDS = 1


def create(path, torrent):
    import libtorrent as lt

    files = lt.file_storage()
    lt.add_files(files, path)
    builder = lt.create_torrent(files, PIECE_SIZE, lt.create_torrent.v2_only)
    lt.set_piece_hashes(builder, os.path.dirname(path))
    with open(torrent, "wb") as out:
        out.write(lt.bencode(builder.generate()))


def open_session(listen):
    import libtorrent as lt

    plaintext = int(lt.enc_policy.disabled)
    return lt.session({
        **lt.high_performance_seed(),
        "listen_interfaces": listen,
        "outgoing_interfaces": listen.rpartition(":")[0],
        "unchoke_slots_limit": -1,
        "hashing_threads": 4,
        "max_queued_disk_bytes": 64 << 20,
        "min_reconnect_time": 1,
        "tick_interval": 100,
        "in_enc_policy": plaintext,
        "out_enc_policy": plaintext,
        "alert_mask": 0,
        "ssrf_mitigation": False,  # the hub is local, and its links have queries
        **{f"enable_{name}": False for name in ("dht", "lsd", "upnp", "natpmp", "incoming_utp", "outgoing_utp")},
    })


def complete(session, wants, peers):
    import time

    import libtorrent as lt

    pending = []
    for want in wants:
        params = lt.add_torrent_params()
        params.ti = lt.torrent_info(want["torrent"])
        params.save_path = want["folder"]
        params.url_seeds = [want["webseed"]] if want["webseed"] else []
        params.flags &= ~(lt.torrent_flags.auto_managed | lt.torrent_flags.paused)
        pending.append(session.add_torrent(params))
    dialled = 0
    while pending := [handle for handle in pending if not handle.status(0).is_seeding]:
        if time.monotonic() - dialled > REDIAL_SECONDS:
            dialled = time.monotonic()
            for handle in pending:
                for peer in peers:
                    handle.connect_peer(peer)
        time.sleep(POLL_SECONDS)


def serve(data, listen, *site):
    import json
    import socketserver

    session = open_session(listen)
    peers = [(host, int(port)) for host, _, port in (peer.rpartition(":") for peer in site if peer != listen)]

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            complete(session, json.loads(self.rfile.readline()) or [], peers)
            self.wfile.write(json.dumps({"members": len(site)}).encode() + b"\n")

    os.makedirs(data, exist_ok=True)
    os.chdir(data)
    if os.path.exists("socket"):
        os.remove("socket")
    socketserver.ThreadingUnixStreamServer("socket", Handler).serve_forever()


def call(data, wants):
    import socket

    os.chdir(data)
    with socket.socket(socket.AF_UNIX) as daemon:
        daemon.connect("socket")
        daemon.sendall(wants.encode() + b"\n")
        answer = daemon.makefile().readline()
    if not answer:
        sys.exit("the daemon gave up: see its log")
    print(answer, end="")


if __name__ == "__main__":
    {"create": create, "serve": serve, "call": call}[sys.argv[1]](*sys.argv[2:])
