# Plugins that chose other files

Found by: an independent test.

Both plugins replaced the method in which the engine chooses its files, and chose by Kettle's rules. vLLM's Pixtral got the shards of the other form, and kept a projector that was never filled. SGLang's draft model lacked
`mtp.safetensors`, and other models got a trie's head. Patterns, subfolders, torchao and `--model-checksum` were wrong or ignored. vLLM's fixed commit was spelled as its branch, so a push gave one commit's
configuration and another's weights.

Copying each engine's rules was rejected, since they change with each release, and some models replace them. The plugins now make a folder of empty files with the real indexes, call the engine's own `_prepare_weights`
on it, and stream what that returns. They refuse a choice that is not safetensors, or whose numbers have a gap. The revision's `resolved` commit is used.

`TestEnginesChooseTheirOwnFilesOfEachOddLayout` compares each plugin with its engine's own loader, and `TestEnginesLoadWhatTheyWouldFromFiles` has the rest. CI had skipped the plugins, and now runs both.
