// Runs @huggingface/hub against HF_ENDPOINT, and prints the result:
//
//   hub_driver.js snapshot REPO CACHE   the folder of a snapshot
//   hub_driver.js tour REPO FILE        what the other calls say, as JSON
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

try {
	console.log(await (command === "tour" ? tour(argument) : hub.snapshotDownload({ ...options, cacheDir: argument })));
} catch (error) {
	console.error(error.statusCode ?? "", error);
	process.exit(1);
}
