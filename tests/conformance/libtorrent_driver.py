"""Runs libtorrent: libtorrent_driver.py create PATH PIECE_LENGTH OUT | download TORRENT FOLDER.

Both print the infohash. A download listens on loopback only, and looks for no peers.
"""

import os
import sys
import time

import libtorrent as lt


def create(path, piece_length, out):
    """Hash a file or folder, whose last component becomes the torrent's name."""
    flags = lt.create_torrent.v2_only | lt.create_torrent.no_attributes
    files = lt.file_storage()
    lt.add_files(files, path, flags=flags)
    creator = lt.create_torrent(files, int(piece_length), flags)
    lt.set_piece_hashes(creator, os.path.dirname(path))
    torrent = creator.generate()
    del torrent[b"creation date"]
    with open(out, "wb") as file:
        file.write(lt.bencode(torrent))
    return lt.torrent_info(out)


def download(torrent, folder):
    session = lt.session({
        "listen_interfaces": "127.0.0.1:0",
        "enable_dht": False,
        "enable_lsd": False,
        "enable_upnp": False,
        "enable_natpmp": False,
        "ssrf_mitigation": False,  # or it sends no query to loopback
        "alert_mask": lt.alert.category_t.error_notification | lt.alert.category_t.status_notification,
    })
    info = lt.torrent_info(torrent)
    handle = session.add_torrent({"ti": info, "save_path": folder, "flags": 0})
    deadline, alerts = time.monotonic() + 60, []
    while not handle.status().is_seeding:
        if time.monotonic() > deadline:
            sys.exit("the download did not finish:\n" + "\n".join(alerts))
        time.sleep(0.02)
        alerts += [alert.message() for alert in session.pop_alerts()]
    return info


print({"create": create, "download": download}[sys.argv[1]](*sys.argv[2:]).info_hashes().v2)
