#!/usr/bin/env python3
"""A second implementation of docs/reference/manifest.md, written from that document alone.

It exists to show that the document is complete. When it disagrees with Kettle,
settle the question in the document; never copy from one program to the other.
Names, paths and URLs are bytes throughout. Section numbers are the document's.
"""

import argparse
import hashlib
import os
import re
import stat
import sys
from pathlib import Path
from typing import NamedTuple

BLOCK = 16 << 10
MIN_PIECE = 256 << 10
MAX_PIECE = 16 << 20
MAX_SIZE = 4 << 40
MAX_COMPONENTS = 64
ZERO = bytes(32)
RELEASE = b"release"
SKIPPED = (b".git", b".cache")


class Rejected(Exception):
    """The document requires this input to be rejected."""


def require(condition, reason):
    if not condition:
        raise Rejected(reason)


def sha256(data):
    return hashlib.sha256(data).digest()


# Section 1: bencoding.

TOKEN = re.compile(rb"i([0-9]{1,20})e|([0-9]{1,20}):|([ld])")


def bencode(value):
    if isinstance(value, int):
        return b"i%de" % value
    if isinstance(value, bytes):
        return b"%d:%s" % (len(value), value)
    if isinstance(value, list):
        return b"l%se" % b"".join(map(bencode, value))
    return b"d%se" % b"".join(bencode(key) + bencode(value[key]) for key in sorted(value))


def bdecode(data, at=0, depth=0):
    """Return the value at an offset, and its end. Spelling is left to read() to check."""
    # Four dictionaries lie around a path's own: the manifest, info and a node's two.
    require(depth <= MAX_COMPONENTS + 4, "nested too deeply")
    token = TOKEN.match(data, at)
    require(token, f"no bencoded value at byte {at}")
    number, length, container = token.groups()
    at = token.end()
    if number:
        return int(number), at
    if length:
        end = at + int(length)
        require(end <= len(data), "a string runs past the end")
        return data[at:end], end
    items = []
    while data[at : at + 1] != b"e":
        item, at = bdecode(data, at, depth + 1)
        items.append(item)
    if container == b"l":
        return items, at + 1
    keys, values = items[::2], items[1::2]
    require(len(keys) == len(values), "a key has no value")
    require(all(isinstance(key, bytes) for key in keys), "a key is not a string")
    return dict(zip(keys, values)), at + 1


# Section 2: the tree of a file.


class File(NamedTuple):
    """What a manifest says of one file. A root or layer that it lacks is empty."""

    size: int
    root: bytes = b""
    layer: bytes = b""


def check_size(size):
    require(0 <= size <= MAX_SIZE, f"size {size} is not between 0 and 4 TiB")


def split(data, width):
    return [data[i : i + width] for i in range(0, len(data), width)]


def height(count):
    """Return the number of levels above count nodes."""
    return (count - 1).bit_length()


def climb(nodes, level, levels):
    """Return the first node that lies some levels above the first nodes of a level."""
    padding = ZERO
    for _ in range(level):
        padding = sha256(padding * 2)
    for _ in range(levels):
        nodes = [sha256(a + b) for a, b in zip(nodes[::2], nodes[1::2] + [padding])]
        padding = sha256(padding * 2)
    return nodes[0]


def layer_root(layer, piece_length):
    hashes = split(layer, 32)
    return climb(hashes, height(piece_length // BLOCK), height(len(hashes)))


def hash_stream(stream, size, piece_length):
    """Return the File and the hexadecimal digest of a buffered stream of size bytes."""
    check_size(size)
    digest, hashes = hashlib.sha256(), []
    for offset in range(0, size, piece_length):
        wanted = min(piece_length, size - offset)
        piece = stream.read(wanted)
        require(len(piece) == wanted, "a file shrank while it was read")
        digest.update(piece)
        leaves = [sha256(block) for block in split(piece, BLOCK)]
        width = piece_length // BLOCK if size > piece_length else len(leaves)
        hashes.append(climb(leaves, 0, height(width)))
    require(not stream.read(1), "a file grew while it was read")
    joined = b"".join(hashes)
    if len(hashes) > 1:
        return File(size, layer_root(joined, piece_length), joined), digest.hexdigest()
    return File(size, joined), digest.hexdigest()


# Sections 3, 4 and 6: manifests.


def file_piece_length(size):
    check_size(size)
    length = MIN_PIECE
    while length < MAX_PIECE and size > 1024 * length:
        length *= 2
    return length


def check_path(path):
    try:
        path.decode("utf-8")
    except UnicodeDecodeError:
        raise Rejected(f"path {path!r} is not UTF-8") from None
    require(not re.search(rb"[\x00-\x1f\x7f\\]", path), f"path {path!r} has a forbidden byte")
    components = path.split(b"/")
    require(len(path) <= 1024 and len(components) <= MAX_COMPONENTS, f"path {path!r} is too long")
    for name in components:
        allowed = 0 < len(name) <= 255 and name not in (b".", b"..", *SKIPPED)
        require(allowed, f"path {path!r} has a forbidden component")


def file_tree(files):
    require(files, "a release needs at least one file")
    tree = {}
    for path, file in files:
        check_path(path)
        check_size(file.size)
        node = tree
        for name in path.split(b"/"):
            node = node.setdefault(name, {})
            require(b"" not in node, f"path {path!r} is given twice or lies under a file")
        require(not node, f"path {path!r} is also a folder")
        node[b""] = {b"length": file.size}
        if file.size:
            node[b""][b"pieces root"] = file.root
    return tree


class Manifest:
    """A file or a release. Its files are a list of (path, File)."""

    def __init__(self, name, piece_length, files):
        self.files = files
        self.info = {
            b"file tree": file_tree(files),
            b"meta version": 2,
            b"name": name,
            b"piece length": piece_length,
        }

    def identifier(self):
        return sha256(bencode(self.info)).hex()

    def encode(self, webseeds=()):
        """Return the encoded manifest, which is canonical if there are no webseeds."""
        layers = {file.root: file.layer for _, file in self.files if file.layer}
        manifest = {b"info": self.info, b"piece layers": layers}
        if webseeds:
            require(all(isinstance(url, bytes) and url for url in webseeds), "a webseed is empty or not a string")
            manifest[b"url-list"] = list(webseeds)
        return bencode(manifest)


def file_manifest(file, digest):
    name = digest.encode()
    return Manifest(name, file_piece_length(file.size), [(name, file)])


def release_manifest(files):
    return Manifest(RELEASE, MAX_PIECE, files)


# Section 6: the reader.


def field(dictionary, key, kind):
    present = isinstance(dictionary, dict) and isinstance(dictionary.get(key), kind)
    require(present, f"key {key!r} is missing or has the wrong type")
    return dictionary[key]


def read_file(node, layers, piece_length):
    size = field(node, b"length", int)
    if size == 0:
        return File(0)
    root = field(node, b"pieces root", bytes)
    require(len(root) == 32 and root != ZERO, "a root is zero or is not 32 bytes")
    if size <= piece_length:
        return File(size, root)
    layer = field(layers, root, bytes)
    require(len(layer) == 32 * -(-size // piece_length), "a piece layer has the wrong length")
    require(ZERO not in split(layer, 32), "a piece hash is zero")
    require(layer_root(layer, piece_length) == root, "a piece layer does not climb to its root")
    return File(size, root, layer)


def read_folder(folder, layers, prefix=b""):
    for name in folder:
        require(b"/" not in name, f"name {name!r} contains a slash")
        entry = field(folder, name, dict)
        if b"" in entry:
            yield prefix + name, read_file(entry[b""], layers, MAX_PIECE)
        else:
            yield from read_folder(entry, layers, prefix + name + b"/")


def read(data):
    """Return the Manifest and the webseeds that data encodes."""
    top, _ = bdecode(data)
    info, layers = field(top, b"info", dict), field(top, b"piece layers", dict)
    name, tree = field(info, b"name", bytes), field(info, b"file tree", dict)
    if name == RELEASE:
        manifest = release_manifest(list(read_folder(tree, layers)))
    else:
        require(re.fullmatch(rb"[0-9a-f]{64}", name), "the name is not a SHA-256")
        node = field(field(tree, name, dict), b"", dict)
        file = read_file(node, layers, file_piece_length(field(node, b"length", int)))
        require(file.size or name.decode() == sha256(b"").hex(), "an empty file has the wrong name")
        manifest = file_manifest(file, name.decode())
    webseeds = field(top, b"url-list", list) if b"url-list" in top else []
    require(manifest.encode(webseeds) == data, "the manifest is not in its one permitted encoding")
    return manifest, webseeds


# Section 5: local files and folders.


def hash_local(path, piece_length=None):
    """Hash a regular file, by default at the piece length of its file manifest."""
    require(stat.S_ISREG(os.stat(path).st_mode), f"{path!r} is not a regular file or a link to one")
    with open(path, "rb") as stream:
        size = os.fstat(stream.fileno()).st_size
        return hash_stream(stream, size, piece_length or file_piece_length(size))


def walk(folder, prefix=b""):
    for entry in list(os.scandir(folder)):
        if entry.name in SKIPPED:
            continue
        if entry.is_dir(follow_symlinks=False):
            yield from walk(entry.path, prefix + entry.name + b"/")
        else:
            yield prefix + entry.name, hash_local(entry.path, MAX_PIECE)[0]


def local_manifest(path):
    path = os.fsencode(path)
    try:
        if os.path.isdir(path):
            return release_manifest(list(walk(path)))
        return file_manifest(*hash_local(path))
    except OSError as error:
        raise Rejected(str(error)) from error


# Section 7: source keys.

KEY = re.compile(r"(sha256|xet|git|git256|checked|url)-([0-9a-f]+)-(0|[1-9][0-9]{0,12})")
DIGITS = {"sha256": 64, "xet": 64, "git": 40, "git256": 64, "checked": 64, "url": 64}


def parse_key(text):
    """Return the kind, digest and size of a source key."""
    match = KEY.fullmatch(text)
    require(match and len(match[2]) == DIGITS[match[1]], f"{text!r} is not a source key")
    require(match[1] != "checked" or 1 <= int(match[2][:2], 16) <= 10, f"{text!r} has an unknown algorithm")
    check_size(int(match[3]))
    return match[1], match[2], int(match[3])


def source_key(kind, digest, size):
    text = f"{kind}-{digest}-{size}"
    parse_key(text)
    return text


def url_key(url, etag, size):
    etag = etag.strip(b" \t")
    require(re.fullmatch(rb'"[\x21\x23-\x7e\x80-\xff]+"', etag), f"{etag!r} is not a strong ETag")
    return source_key("url", sha256(bencode({b"etag": etag, b"url": normalise_url(url)})).hex(), size)


# Section 8: URL normalisation.

URL = re.compile(rb"(https?)://([^/?#]*)([^?#]*)([^#]*)", re.IGNORECASE)
AUTHORITY = re.compile(rb"([a-z0-9._-]+|\[[0-9a-f:.]+\])(?::([0-9]*))?")
DEFAULT_PORTS = {b"http": b"80", b"https": b"443"}


def escape(byte):
    return b"%%%02X" % ord(byte)


def normalise_authority(authority, scheme):
    match = AUTHORITY.fullmatch(authority.lower())
    require(match, "a URL's authority must be a host and an optional port")
    host, digits = match.groups()
    if not digits:
        return host
    port = digits.lstrip(b"0")
    require(0 < len(port) <= 5 and int(port) <= 65535, "the port is not between 1 and 65535")
    return host if port == DEFAULT_PORTS[scheme] else host + b":" + port


def respell(match):
    byte = bytes.fromhex(match[1].decode()) if match[1] else match[0]
    return byte if byte.isalnum() or byte in b"-._~" else escape(byte)


def normalise_path(path):
    require(not re.search(rb"%(?![0-9A-Fa-f]{2})", path), "a % lacks its two hexadecimal digits")
    segments = re.sub(rb"%(..)|[^!$&'()*+,;=:@/]", respell, path)[1:].split(b"/")
    stack = []
    for segment in segments:
        if segment == b"..":
            del stack[-1:]
        elif segment != b".":
            stack.append(segment)
    if segments[-1] in (b".", b".."):
        stack.append(b"")
    return b"/" + b"/".join(stack)


def normalise_url(url):
    require(not re.search(rb"[\x00-\x1f\x7f]", url), "the URL contains a control byte")
    match = URL.match(url)
    require(match, "the URL must start with http:// or https://")
    scheme, authority, path, query = match.groups()
    scheme = scheme.lower()
    query = re.sub(rb"[ \x80-\xff]", lambda found: escape(found[0]), query)
    return scheme + b"://" + normalise_authority(authority, scheme) + normalise_path(path) + query


# The command line.


def write_torrent(path, out, webseeds):
    manifest = local_manifest(path)
    require(any(file.size for _, file in manifest.files), "a torrent needs at least one byte of data")
    Path(out).write_bytes(manifest.encode([os.fsencode(url) for url in webseeds]))
    return manifest.identifier()


def command(group, name, summary, operands, run):
    """Add a command that calls run with its operands. One ending in ... takes any number."""
    parser = group.add_parser(name, help=summary, description=summary)
    for operand in operands.split():
        many = {"nargs": "*", "default": []} if operand.endswith("...") else {}
        parser.add_argument(operand, metavar=operand.rstrip("."), **many)
    parser.set_defaults(run=lambda args: run(*(getattr(args, operand) for operand in operands.split())))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    top = parser.add_subparsers(required=True)
    command(top, "id", "print the identifier of a file or folder", "PATH",
            lambda path: local_manifest(path).identifier())
    command(top, "torrent", "write a torrent and print its identifier", "PATH OUT WEBSEED...", write_torrent)
    command(top, "read", "check an encoded manifest and print its identifier", "MANIFEST",
            lambda path: read(Path(path).read_bytes())[0].identifier())
    command(top, "url", "print a normalised URL", "URL",
            lambda url: normalise_url(os.fsencode(url)).decode())
    keys = top.add_parser("key", help="print a source key").add_subparsers(required=True)
    command(keys, "sha256", "from a SHA-256", "DIGEST SIZE", lambda *parts: source_key("sha256", *parts))
    command(keys, "git", "from a git object name", "DIGEST SIZE", lambda *parts: source_key("git", *parts))
    command(keys, "git256", "from a git object name of SHA-256", "DIGEST SIZE", lambda *parts: source_key("git256", *parts))
    command(keys, "url", "from a URL and its ETag", "URL ETAG SIZE",
            lambda url, etag, size: url_key(os.fsencode(url), os.fsencode(etag), size))
    command(keys, "parse", "from its text, which is checked", "KEY", lambda text: source_key(*parse_key(text)))
    args = parser.parse_args()
    try:
        print(args.run(args))
    except (Rejected, OSError) as error:
        sys.exit(f"{parser.prog}: {error}")


if __name__ == "__main__":
    main()
