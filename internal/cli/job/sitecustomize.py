"""Keeps a name that `kettle run` holds out of the refs of any cache but the job's own.

The hub's client saves what `main` meant in whichever cache it is given. In a job that
is the held commit, which other programs must not take for the hub's. A request by
commit reads and writes no ref, so the client's public functions are given the commit.
If the hub itself gave the name that meaning, this file moves the ref forward afterwards.

Python runs this file at its start. It must load in any Python 3. Until the client is
used, it imports only what Python has loaded already. Any other module would take the
place of a job's own module of that name.
"""

import os
import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Mapping
    from types import ModuleType
    from typing import Any

DOWNLOADS = ("hf_hub_download", "snapshot_download")
USERS_OF_REFS = (*DOWNLOADS, "get_cached_repo_tree", "try_to_load_from_cache")


def held_names(call: "Mapping[str, Any]") -> "dict[str, Any]":
    """Return the job's names for a call's repository, by revision."""
    import json

    from huggingface_hub import constants

    endpoint = call.get("endpoint") or getattr(call.get("self"), "endpoint", None)
    if (endpoint or constants.ENDPOINT) != os.environ.get("KETTLE_JOB_ENDPOINT"):
        return {}
    if not os.path.isdir(os.environ.get("KETTLE_JOB_CACHE", "")):  # The job has ended.
        return {}
    repo = str(call.get("repo_id")).lower()
    start = str(call.get("repo_type") or "model") + "s/" + repo + "@"
    refs = json.loads(os.environ.get("KETTLE_JOB_REFS", "{}"))
    return {name[len(start) :]: refs[name] for name in refs if name.startswith(start)}


def folder_in(cache: object, call: "Mapping[str, Any]") -> str:
    """Return the folder of a call's repository in a cache."""
    kind = str(call.get("repo_type") or "model") + "s"
    name = kind + "--" + str(call.get("repo_id")).replace("/", "--")
    return os.path.join(os.path.realpath(os.path.expanduser(str(cache))), name)


def move_refs(folder: str, names: "Mapping[str, Any]") -> None:
    """Save the names that the hub has answered for, unless a ref may be later."""
    for revision, held in names.items():
        ref = os.path.join(folder, "refs", revision)
        draft = ref + "." + os.urandom(8).hex()
        snapshot = os.path.join(folder, "snapshots", held["commit"])
        if "answered" not in held or revision == held["commit"]:
            continue
        try:
            later = os.path.exists(ref) and os.path.getmtime(ref) >= held["answered"]
            if not later and os.path.isdir(snapshot):
                os.makedirs(os.path.dirname(ref), exist_ok=True)
                with open(draft, "w") as file:
                    file.write(held["commit"])
                os.replace(draft, ref)
        except OSError:  # The client, too, reads from a cache that it cannot write.
            pass


def check_local_dir(call: "Mapping[str, Any]", snapshot: str) -> None:
    """Raise if local_dir has other bytes than those of the commit that the job holds.

    A client that is offline returns whatever is there.
    """
    import filecmp
    import importlib

    def files_in(folder: str) -> "set[str]":
        found = (os.path.join(d, f) for d, _, files in os.walk(folder) for f in files)
        return {os.path.relpath(path, folder) for path in found}

    local_dir = os.path.expanduser(str(call["local_dir"]))
    listed = listed_files(snapshot)
    if call.get("filename"):
        paths = [os.path.join(call.get("subfolder") or "", call["filename"])]
    else:
        names, local_names = files_in(snapshot), files_in(local_dir)
        names.update(local_names.intersection(listed))
        # Where the commit's weights are missing, a loader would take any others.
        missing = set(listed) - names
        is_partial = not listed or any(n.endswith(".safetensors") for n in missing)
        if is_partial and os.environ.get("KETTLE_STREAM"):
            names.update(n for n in local_names if n.endswith(".safetensors"))
        paths = importlib.import_module("huggingface_hub.utils").filter_repo_objects(
            names,
            allow_patterns=call.get("allow_patterns"),
            ignore_patterns=call.get("ignore_patterns"),
        )
    for path in paths:
        held, local = os.path.join(snapshot, path), os.path.join(local_dir, path)
        if os.path.isfile(held):
            right = os.path.isfile(local) and filecmp.cmp(held, local, shallow=False)
        else:
            right = path in listed and has_digest(local, listed[path])
        if not right:
            raise OSError(
                local + " is not the file that this job holds, and the hub's client "
                "is offline; read it from KETTLE_PATH, or let the client go online"
            )


def listed_files(snapshot: str) -> "dict[str, Any]":
    """Return the size and the digest of each file of a commit, held or not, by path."""
    import json

    snapshots, commit = os.path.split(snapshot)
    tree = os.path.join(os.path.dirname(snapshots), "trees", commit + ".json")
    try:
        with open(tree, encoding="utf-8") as file:
            return dict(json.load(file)["files"])
    except OSError:  # There is none for a commit with a file that has no digest.
        return {}


def has_digest(path: str, listed: "Mapping[str, Any]") -> bool:
    import hashlib

    if not os.path.isfile(path) or os.path.getsize(path) != listed["size"]:
        return False
    if "lfs_sha256" in listed:
        digest, want = hashlib.sha256(), listed["lfs_sha256"]
    else:
        header = "blob " + str(listed["size"]) + "\0"
        digest, want = hashlib.sha1(header.encode()), listed["blob_id"]
    with open(path, "rb") as file:
        for block in iter(lambda: file.read(1 << 20), b""):
            digest.update(block)
    return bool(digest.hexdigest() == want)


def as_spelt(folder: str) -> str:
    """Return a repository's folder as its cache spells it. Names have no case."""
    cache, name = os.path.split(folder)
    alike = [other for other in os.listdir(cache) if other.lower() == name.lower()]
    return folder if name in alike or not alike else os.path.join(cache, alike[0])


def by_commit(function: "Callable[..., Any]") -> "Callable[..., Any]":
    import functools
    import inspect

    signature = inspect.signature(function)

    @functools.wraps(function)
    def wrapper(*args: "Any", **kwargs: "Any") -> "Any":
        from huggingface_hub import constants

        call = dict(zip(signature.parameters, args), **kwargs)
        names = held_names(call)
        if not names:
            return function(*args, **kwargs)
        own = folder_in(os.environ["KETTLE_JOB_CACHE"], call)
        usual = getattr(constants, "HF_HUB_CACHE", os.environ["KETTLE_JOB_CACHE"])
        folder = folder_in(call.get("cache_dir") or usual, call)
        revision = call.get("revision") or "main"
        commit = getattr(revision, "resolved", None)  # It may carry its commit.
        if commit is None and revision in names:
            commit = names[revision]["commit"]
            place = list(signature.parameters).index("revision")
            if folder != own and place < len(args):
                args = (*args[:place], commit, *args[place + 1 :])
            elif folder != own:
                kwargs["revision"] = commit
        result = function(*args, **kwargs)
        offline = call.get("local_files_only") or constants.HF_HUB_OFFLINE
        if call.get("local_dir") and offline:
            snapshots = os.path.join(as_spelt(own), "snapshots")
            if os.path.isdir(os.path.join(snapshots, commit or revision)):
                check_local_dir(call, os.path.join(snapshots, commit or revision))
        elif folder != own and not offline and function.__name__ in DOWNLOADS:
            move_refs(folder, names)
        return result

    return wrapper


def adapt(module: "ModuleType") -> None:
    """Wrap those of the functions that a module defines, before others import them."""
    for name in USERS_OF_REFS:
        function = vars(module).get(name)
        if getattr(function, "__module__", None) == module.__name__:
            setattr(module, name, by_commit(vars(module)[name]))
    api = vars(module).get("HfApi")
    if api and api.__module__ == module.__name__ and hasattr(api, "resolve_revision"):
        api.resolve_revision = by_commit(api.resolve_revision)


class Finder:
    """Has each module of the client adapted once it has been loaded."""

    def find_spec(self, name: str, path: "Any", target: "Any" = None) -> "Any":
        if not name.startswith("huggingface_hub."):
            return None
        from importlib.machinery import PathFinder, SourceFileLoader

        class Loader(SourceFileLoader):
            def exec_module(self, module: "ModuleType") -> None:
                super().exec_module(module)
                adapt(module)

        spec = PathFinder.find_spec(name, path, target)
        if spec is None or type(spec.loader) is not SourceFileLoader:
            return None
        spec.loader = Loader(name, str(spec.origin))
        return spec


def run_the_hidden_one() -> None:
    """Leave the path, and run the sitecustomize that this file hides, if any."""
    here = os.path.dirname(os.path.abspath(__file__))
    sys.path[:] = [folder for folder in sys.path if os.path.abspath(folder) != here]
    this = sys.modules.pop(__name__)
    try:
        __import__(__name__)
    except ImportError as error:
        if error.name != __name__:
            raise
    finally:
        sys.modules.setdefault(__name__, this)


sys.meta_path.insert(0, Finder())
run_the_hidden_one()
