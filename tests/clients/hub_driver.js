// Runs @huggingface/hub against HF_ENDPOINT, and prints the result:
//
//   hub_driver.js snapshot REPO CACHE   the folder of a snapshot
//   hub_driver.js tour REPO FILE        what the other calls say, as JSON
//   hub_driver.js calls CACHE           what each of many calls returns or throws, as JSON
import { createHash } from "node:crypto";
import { readdir, readFile } from "node:fs/promises";
import { basename, join } from "node:path";
import * as hub from "@huggingface/hub";

const [command, repo, argument] = process.argv.slice(2);
const options = { repo, hubUrl: process.env.HF_ENDPOINT, accessToken: process.env.HF_TOKEN };
console.debug = () => {};

async function tour(path) {
	const files = [];
	for await (const entry of hub.listFiles({ ...options, recursive: true })) {
		files.push(entry.path);
	}
	const blob = await hub.downloadFile({ ...options, path });
	return JSON.stringify({
		commit: (await hub.modelInfo({ ...options, name: repo, additionalFields: ["sha"] })).sha,
		files,
		slice: Buffer.from(await blob.slice(300000, 300008).arrayBuffer()).toString("hex"),
		exists: [await hub.fileExists({ ...options, path }), await hub.fileExists({ ...options, path: "none" })],
		missing: await hub.downloadFile({ ...options, path: "none" }),
	});
}

async function all(items) {
	const list = [];
	for await (const item of items) {
		list.push(item);
	}
	return list;
}

// Returns the calls by name. A name ends in ! if the hub itself refuses the call.
function namedCalls(cacheDir) {
	const shard = "model-1.safetensors";
	const on = (repo, more) => ({ hubUrl: options.hubUrl, repo, name: repo, cacheDir, ...more });
	const owner = { accessToken: "hf_good" };
	const digest = (bytes) => createHash("sha256").update(Buffer.from(bytes)).digest("hex");
	// The direct hub announces Xet, and has no Xet store.
	const download = (repo, path, more) => hub.downloadFile(on(repo, { path, xet: false, ...more }));
	const downloaded = async (...args) => digest(await (await download(...args)).arrayBuffer());
	// A folder's identifier is made up by the node, and Xet hashes are left out.
	const files = (entries) => entries.map((e) => (e.type === "file" ? [e.path, e.size, e.oid, e.lfs?.oid] : [e.path])).sort();
	const snapshot = async (repo) => {
		const folder = await hub.snapshotDownload(on(repo));
		return [basename(folder), (await readdir(folder)).sort(), digest(await readFile(join(folder, shard)))];
	};
	const upload = async (path, source) => {
		const content = new Blob([await (await download("org/model", source)).arrayBuffer()]);
		const { commit } = await hub.uploadFile(on("me/uploads", { file: { path, content }, ...owner }));
		return [commit, await downloaded("me/uploads", path)];
	};
	return {
		modelInfo: () => hub.modelInfo(on("org/model", { revision: "main", additionalFields: ["tags", "sha", "cardData"] })),
		"modelInfo, private, no token!": () => hub.modelInfo(on("org/private", { revision: "main" })),
		datasetInfo: () => hub.datasetInfo(on("org/data", { revision: "main", additionalFields: ["sha"] })),
		repoExists: () => Promise.all(["org/model", "org/none"].map((repo) => hub.repoExists(on(repo)))),
		listFiles: async () => files(await all(hub.listFiles(on("org/model", { recursive: true })))),
		"listFiles, gated, no token": async () => files(await all(hub.listFiles(on("org/gated")))),
		pathsInfo: async () => files(await hub.pathsInfo(on("org/model", { paths: [shard, "none"] }))),
		listCommits: () => all(hub.listCommits(on("org/model"))),
		listModels: () => all(hub.listModels(on())),
		whoAmI: () => hub.whoAmI(on(undefined, owner)),
		downloadFile: () => downloaded("org/model", shard),
		"downloadFile, private": () => downloaded("org/private", "config.json", owner),
		"downloadFile, gated, no token!": () => download("org/gated", shard),
		"downloadFile, no such file": () => download("org/model", "none"),
		snapshotDownload: () => snapshot("org/model"),
		"snapshotDownload, dataset": () => snapshot("datasets/org/data"),
		createRepo: () => hub.createRepo(on("me/uploads", owner)),
		"uploadFile, then download": () => upload("small.json", "config.json"),
		"uploadFile by LFS, then download": () => upload("large.bin", shard),
	};
}

async function calls(cacheDir) {
	const results = {};
	for (const [name, call] of Object.entries(namedCalls(cacheDir))) {
		results[name] = await call().then(JSON.stringify, (error) => `raises ${error.statusCode ?? error}`);
	}
	return JSON.stringify(results);
}

const commands = {
	tour: () => tour(argument),
	snapshot: () => hub.snapshotDownload({ ...options, cacheDir: argument }),
	calls: () => calls(process.argv[3]),
};

try {
	console.log(await commands[command]());
} catch (error) {
	console.error(error.statusCode ?? "", error);
	process.exit(1);
}
