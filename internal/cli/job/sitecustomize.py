"""Keeps a name that `kettle run` holds out of the refs of any cache but the job's own.

The hub's client saves what `main` meant in whichever cache it is given. In a job that
is the held commit, which other programs must not take for the hub's. A request by
commit reads and writes no ref, so the client's public functions are given the commit.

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

USERS_OF_REFS = (
    "get_cached_repo_tree",
    "hf_hub_download",
    "snapshot_download",
    "try_to_load_from_cache",
)


def commit_for(call: "Mapping[str, Any]") -> "str | None":
    """Return the commit to ask for in place of a call's revision, if there is one."""
    import json

    from huggingface_hub import constants

    revision = call.get("revision") or "main"
    endpoint = call.get("endpoint") or getattr(call.get("self"), "endpoint", None)
    own = os.environ.get("KETTLE_JOB_CACHE", "")
    usual = getattr(constants, "HF_HUB_CACHE", own)
    cache = os.path.realpath(os.path.expanduser(str(call.get("cache_dir") or usual)))
    if (
        hasattr(revision, "resolved")  # It carries its commit.
        or (endpoint or constants.ENDPOINT) != os.environ.get("KETTLE_JOB_ENDPOINT")
        or not os.path.isdir(own)  # The job has ended.
        or cache == os.path.realpath(own)
    ):
        return None
    kind = str(call.get("repo_type") or "model") + "s"
    repo = str(call.get("repo_id"))
    refs = json.loads(os.environ.get("KETTLE_JOB_REFS", "{}"))
    held = refs.get(kind + "/" + repo.lower() + "@" + str(revision))
    if held is None:
        return None
    if "answered" in held:  # The origin gave this name that meaning, at that time.
        folder = kind + "--" + repo.replace("/", "--")
        try:
            written = os.path.getmtime(os.path.join(cache, folder, "refs", revision))
        except OSError:
            return None
        if written < held["answered"]:
            return None
    return str(held["commit"])


def by_commit(function: "Callable[..., Any]") -> "Callable[..., Any]":
    import functools
    import inspect

    signature = inspect.signature(function)

    @functools.wraps(function)
    def wrapper(*args: "Any", **kwargs: "Any") -> "Any":
        call = dict(zip(signature.parameters, args), **kwargs)
        commit = commit_for(call)
        if commit is not None:
            place = list(signature.parameters).index("revision")
            if place < len(args):
                args = (*args[:place], commit, *args[place + 1 :])
            else:
                kwargs["revision"] = commit
        return function(*args, **kwargs)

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
