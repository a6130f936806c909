"""Runs huggingface_hub against HF_ENDPOINT, and prints the result.

hub_driver.py snapshot REPO CACHE   the folder of a snapshot
hub_driver.py calls CACHE           what each of many calls returns or raises, as JSON
hub_driver.py held REPO             what code that names no revision finds, one line each
hub_driver.py history NAME          the commits of a published name
hub_driver.py footer REPO           the last bytes of a shard, read in place
"""

import hashlib
import json
import pathlib
import sys
import tempfile

import huggingface_hub as hub

MODEL, SHARD, UPLOADS, TOKEN = "org/model", "model-1.safetensors", "me/uploads", "hf_good"


def digest(path):
    return hashlib.sha256(pathlib.Path(path).read_bytes()).hexdigest()


def calls(cache):
    """Returns the calls by name. A name ends in ! if the hub itself refuses the call."""
    api = hub.HfApi()

    def download(repo, path, **options):
        return hub.hf_hub_download(repo, path, cache_dir=cache, **options)

    def snapshot(repo, **options):
        folder = pathlib.Path(hub.snapshot_download(repo, cache_dir=cache, **options))
        return folder.name, {str(path.relative_to(folder)): digest(path) for path in sorted(folder.rglob("*.*"))}

    def upload(name, source):
        commit = api.upload_file(path_or_fileobj=download(MODEL, source), path_in_repo=name, repo_id=UPLOADS, token=TOKEN)
        return commit.oid, commit.repo_url.repo_id, digest(download(UPLOADS, name))

    def files(entries):  # A folder's identifier is made up by the node, and Xet hashes are left out.
        return sorted((e.path, e.size, e.blob_id, e.lfs) if hasattr(e, "size") else (e.path,) for e in entries)

    def metadata():
        found = hub.get_hf_file_metadata(hub.hf_hub_url(MODEL, SHARD))
        return found.commit_hash, found.etag, found.size

    def header():
        with hub.HfFileSystem().open(f"{MODEL}/{SHARD}") as file:
            return file.read(8).hex()

    def described(info):
        return sorted(vars(info).items(), key=lambda field: field[0])

    named = {
        "model_info": lambda: described(api.model_info(MODEL)),
        "model_info, expand": lambda: described(api.model_info(MODEL, expand=["tags"])),
        "model_info, gated, no token": lambda: described(api.model_info("org/gated")),
        "model_info, private, no token!": lambda: api.model_info("org/private"),
        "model_info, no such revision!": lambda: api.model_info(MODEL, revision="none"),
        "dataset_info": lambda: described(api.dataset_info("org/data")),
        "repo_exists": lambda: [api.repo_exists(repo) for repo in (MODEL, "org/none")],
        "file_exists": lambda: [api.file_exists(MODEL, path) for path in (SHARD, "none")],
        "revision_exists": lambda: [api.revision_exists(MODEL, revision) for revision in ("main", "none")],
        "list_repo_files": lambda: sorted(api.list_repo_files(MODEL)),
        "list_repo_files, gated, no token": lambda: sorted(api.list_repo_files("org/gated")),
        "list_repo_tree": lambda: files(api.list_repo_tree(MODEL, recursive=True)),
        "list_repo_tree, expand": lambda: files(api.list_repo_tree(MODEL, expand=True)),
        "get_paths_info": lambda: files(api.get_paths_info(MODEL, [SHARD, "none"])),
        "list_repo_refs": lambda: api.list_repo_refs(MODEL),
        "list_repo_commits": lambda: api.list_repo_commits(MODEL),
        "list_models": lambda: [model.id for model in api.list_models()],
        "whoami": lambda: api.whoami(TOKEN),
        "get_hf_file_metadata": metadata,
        "hf_hub_download": lambda: digest(download(MODEL, SHARD)),
        "hf_hub_download, private": lambda: digest(download("org/private", "config.json", token=TOKEN)),
        "hf_hub_download, gated, no token!": lambda: download("org/gated", SHARD),
        "hf_hub_download, no such file!": lambda: download(MODEL, "none"),
        "snapshot_download": lambda: snapshot(MODEL),
        "snapshot_download, dataset": lambda: snapshot("org/data", repo_type="dataset"),
        "HfFileSystem.ls": lambda: sorted(hub.HfFileSystem().ls(MODEL, detail=False)),
        "HfFileSystem.open": header,
        "create_repo": lambda: api.create_repo(UPLOADS, token=TOKEN).repo_id,
        "create_repo, no token!": lambda: api.create_repo(UPLOADS),
        "upload_file, then download": lambda: upload("small.json", "config.json"),
        "upload_file by LFS, then download": lambda: upload("large.bin", SHARD),
    }
    if hasattr(api, "kernel_info"):
        named["get_organization_overview"] = lambda: api.get_organization_overview("org").name
        named["list_repo_refs, kernel"] = lambda: api.list_repo_refs("org/kernel", repo_type="kernel")
        named["snapshot_download, kernel"] = lambda: snapshot("org/kernel", repo_type="kernel")
    return named


def history(name: str) -> None:
    """Prints the commits of a published name, and the errors for what is not published."""
    api = hub.HfApi()
    api.auth_check(name)
    for revision in "main", "one":
        print([commit.title for commit in api.list_repo_commits(name, revision=revision)])
    for call in lambda: api.auth_check(name + "2"), lambda: api.list_repo_commits(name, revision="three"):
        try:
            call()
        except hub.errors.HfHubHTTPError as error:
            print(type(error).__name__)


def held(repo):
    """Prints config.json as each way of loading finds it, and what the client says of the repository."""
    found = [hub.hf_hub_download(repo, "config.json"), hub.snapshot_download(repo) + "/config.json"]
    if not hub.constants.HF_HUB_OFFLINE:
        with tempfile.TemporaryDirectory() as own:
            print(pathlib.Path(hub.snapshot_download(repo, local_dir=own), "config.json").read_text())
        print(hub.HfFileSystem().read_text(repo + "/config.json"))
        print(len(hub.model_info(repo).siblings), [file.path for file in hub.list_repo_tree(repo)])
        print([hub.file_exists(repo, path) for path in ("config.json", "none")])
        print(outcome(lambda: hub.hf_hub_download(repo, "none")).endswith("EntryNotFoundError"))
    print(*(pathlib.Path(path).read_text() for path in found))


def footer(repo: str) -> str:
    with hub.HfFileSystem().open(f"{repo}/{SHARD}") as file:
        file.seek(-8, 2)
        return file.read().hex()


def outcome(call):
    try:
        return repr(call())
    except Exception as error:
        print(repr(error), file=sys.stderr)
        return f"raises {type(error).__name__}"


if sys.argv[1] == "snapshot":
    print(hub.snapshot_download(sys.argv[2], cache_dir=sys.argv[3]))
elif sys.argv[1] == "held":
    held(sys.argv[2])
elif sys.argv[1] == "history":
    history(sys.argv[2])
elif sys.argv[1] == "footer":
    print(footer(sys.argv[2]))
else:
    print(json.dumps({name: outcome(call) for name, call in calls(sys.argv[2]).items()}))
