"""Publishes and verifies signed manifests with the Python client. See ../recipes.md."""

import argparse
import base64
import contextlib
import json
import os
import re
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

import shiftkv

MAX_CONFLICT_COUNT = 20


def create_client(token: str | None) -> shiftkv.Client:
    return shiftkv.Client(os.environ.get("SHIFTKV_ENDPOINTS", "").split(","), token=token)


def replace_value(client: shiftkv.Client, key: str, value: bytes) -> None:
    """The write is conditional, so that it cannot arrive late and undo a later one.

    It is sent even if `value` is unchanged, because the new version excludes the delayed writes of earlier jobs.
    """
    item = client.get(key)
    try:
        client.put(key, value, if_version=item.version if item else None, if_absent=item is None)
    except shiftkv.WriteError as error:
        # An earlier run of this job may have saved `value`, which a create-only token cannot replace.
        item = client.get(key) if error.code in ("precondition-failed", "forbidden") else None
        if item is None or item.value != value:
            raise


def add_to_list(client: shiftkv.Client, key: str, field_name: str, element: Any) -> None:
    """Append `element` to a list in the JSON object at `key`, unless it is there, and keep concurrent changes."""
    for _ in range(MAX_CONFLICT_COUNT):
        item = client.get(key)
        document = json.loads(item.value) if item else {field_name: []}
        if element in document[field_name]:
            return
        document[field_name].append(element)
        with contextlib.suppress(shiftkv.ConflictError):
            client.put(key, json.dumps(document), if_version=item.version if item else None, if_absent=item is None)
            return
    raise ValueError(f"{key} changed during each of {MAX_CONFLICT_COUNT} updates")


def add_signing_key(client: shiftkv.Client, newsroom: str, key_file: str) -> None:
    public_key = (
        base64.urlsafe_b64encode(load_private_key(key_file).public_key().public_bytes_raw()).decode().rstrip("=")
    )
    add_to_list(client, f"keys/{newsroom}/signing", "keys", {"kty": "OKP", "crv": "Ed25519", "x": public_key})


def publish_manifest(client: shiftkv.Client, newsroom: str, article: str, key_file: str, manifest_file: str) -> None:
    key = f"newsrooms/{newsroom}/manifests/{article}"
    payload = read_json_text(manifest_file)
    signature = load_private_key(key_file).sign(encode_signed_message(key, payload))
    # The index changes only once the manifest is saved, so it never lists an absent one.
    replace_value(client, key, encode_json({"payload": payload, "signature": base64.b64encode(signature).decode()}))
    index_token = os.environ.get("SHIFTKV_INDEX_TOKEN")
    add_to_list(
        create_client(index_token) if index_token else client, f"newsrooms/{newsroom}/index", "articles", article
    )


def print_verified_manifest(client: shiftkv.Client, newsroom: str, article: str) -> None:
    key = f"newsrooms/{newsroom}/manifests/{article}"
    # A key is added before it signs, so a record that is read after the manifest has that manifest's key.
    signed = read_document(client, key)
    for web_key in read_document(client, f"keys/{newsroom}/signing")["keys"]:
        public_key = Ed25519PublicKey.from_public_bytes(base64.urlsafe_b64decode(web_key["x"] + "="))
        with contextlib.suppress(InvalidSignature):
            public_key.verify(base64.b64decode(signed["signature"]), encode_signed_message(key, signed["payload"]))
            print(signed["payload"])
            return
    raise ValueError(f"the signature of {key} does not match the key record of {newsroom}")


def encode_signed_message(key: str, payload: str) -> bytes:
    """The signature covers `key`, so that a valid manifest cannot be copied to another article."""
    return encode_json(["manifest-v1", key, payload])


def encode_json(document: Any) -> bytes:
    """Escape the same characters as JSON.stringify, with which a reader rebuilds the signed message."""
    return json.dumps(document, ensure_ascii=False, separators=(",", ":")).encode()


def read_json_text(path: str) -> str:
    """Return the text itself, because serializing it again would round its numbers."""

    def reject_constant(name: str) -> None:
        raise ValueError(f"{path} contains {name}, which is not JSON")

    text = Path(path).read_bytes().decode("utf-8-sig")
    json.loads(text, parse_constant=reject_constant)
    return text


def read_document(client: shiftkv.Client, key: str) -> Any:
    if item := client.get(key):
        return json.loads(item.value)
    raise ValueError(f"key {key} does not exist")


def load_private_key(key_file: str) -> Ed25519PrivateKey:
    private_key = load_pem_private_key(Path(key_file).read_bytes(), password=None)
    if not isinstance(private_key, Ed25519PrivateKey):
        raise ValueError(f"{key_file} is not an Ed25519 key")
    return private_key


def parse_name(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9._-]+", text):
        raise argparse.ArgumentTypeError("expected only letters, digits, '.', '_' and '-'")
    return text


def main() -> None:
    commands: dict[str, tuple[Callable[..., None], list[str]]] = {
        "add-key": (add_signing_key, ["newsroom", "key_file"]),
        "publish": (publish_manifest, ["newsroom", "article", "key_file", "manifest_file"]),
        "verify": (print_verified_manifest, ["newsroom", "article"]),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    for command, (_, parameters) in commands.items():
        subparser = subparsers.add_parser(command)
        for parameter in parameters:
            subparser.add_argument(parameter, type=str if parameter.endswith("_file") else parse_name)
    arguments = vars(parser.parse_args())
    run_command, _ = commands[arguments.pop("command")]
    try:
        run_command(create_client(os.environ.get("SHIFTKV_TOKEN")), **arguments)
    except (shiftkv.ShiftKVError, OSError, ValueError) as error:
        sys.exit(f"{type(error).__name__}: {error}")


if __name__ == "__main__":
    main()
