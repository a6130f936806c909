// Prints early.txt, with the hashes that the hub's JavaScript uploader gives: `npm install @huggingface/xetchunk-wasm`.
import { createHash } from "node:crypto";
import { fileHash, getChunks, hashToHex } from "@huggingface/xetchunk-wasm";

for (const size of [1, 8128, 8192, 1 << 20, 3 << 20, (8 << 20) + 1, 40 << 20]) {
	const content = createHash("shake128", { outputLength: size }).update(`random ${size}`).digest();
	console.log(`random ${size} ${hashToHex(fileHash(getChunks(content)))}`);
}
