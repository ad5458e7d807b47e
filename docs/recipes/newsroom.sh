#!/usr/bin/env bash
# Publishes signed manifests with curl 7.84, jq and OpenSSL 3. See ../recipes.md.
set -euo pipefail
shopt -s inherit_errexit

readonly MAX_ATTEMPT_COUNT=12 MAX_CONFLICT_COUNT=20
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

exit_with_error() {
	echo "$*" >&2
	exit 1
}

create_write_id() {
	local time_ms random_hex
	time_ms=$(date +%s)000 random_hex=$(openssl rand -hex 9)
	printf %08x-%04x-7%s-8%s-%s $((time_ms >> 16)) $((time_ms & 65535)) "${random_hex:0:3}" "${random_hex:3:3}" "${random_hex:6}"
}

# Usage: send_request KEY CURL_OPTION... Sets status, problem and etag, and stores the body in $work_directory/response.
send_request() {
	local key=$1 attempt_index request_id fields binding size received_size retry_after mark=()
	local first_index=$((RANDOM % ${#endpoints[@]}))
	local format='%header{shiftkv-cluster-id} %header{shiftkv-request-id}|%header{shiftkv-size}|%{size_download}'
	format+='|%{http_code}|%header{shiftkv-problem}|%header{etag}|%header{retry-after}'
	for ((attempt_index = 0; attempt_index < MAX_ATTEMPT_COUNT; attempt_index++)); do
		request_id=$(openssl rand -hex 8)
		fields=$(curl --silent --show-error --globoff --max-time 3 --output "$work_directory/response" --write-out "$format" \
			-H "Shiftkv-Cluster-Id: $cluster_id" -H "Shiftkv-Request-Id: $request_id" "${mark[@]}" "${@:2}" \
			"${endpoints[(first_index + attempt_index) % ${#endpoints[@]}]}/v1/kv?key=$key") || fields=
		IFS='|' read -r binding size received_size status problem etag retry_after <<<"$fields"
		problem=${problem#urn:shiftkv:problem:} etag=${etag#W/}
		if [[ $binding == "$cluster_id $request_id" && $size == "$received_size" ]]; then
			case $status:$problem in
			408:* | 421:* | 429:* | *:size-mismatch | *:unknown-path) ;;
			200:* | 4??:?*) return ;;
			esac
		fi
		mark=(-H "Shiftkv-Attempt: retry")
		[[ $retry_after =~ ^[0-9]+$ ]] || retry_after=0.1
		sleep "$retry_after"
	done
	exit_with_error "no node answered for $key, so the outcome of a write is unknown: repeat the command"
}

# Usage: put_value KEY CURL_OPTION... Stores $work_directory/value, and sets outcome to saved or conflict.
put_value() {
	local write_id
	write_id=$(create_write_id)
	# The token is in a file, because other users can see a program's arguments.
	echo "Authorization: Bearer $SHIFTKV_TOKEN" >"$work_directory/authorization"
	send_request "$@" -X PUT --data-binary "@$work_directory/value" -H "@$work_directory/authorization" \
		-H "Shiftkv-Write-Id: $write_id" -H "Shiftkv-Size: $(($(wc -c <"$work_directory/value")))"
	case $status:$(jq -r --arg id "$write_id" 'select(.write_id == $id).outcome' "$work_directory/response") in
	200:saved) outcome=saved ;;
	412:failed) outcome=conflict ;;
	*) exit_with_error "the write of $1 is not known to be saved: $(<"$work_directory/response")" ;;
	esac
}

# Usage: add_to_list KEY FIELD_NAME JSON_ELEMENT. Appends the element unless it is there, and keeps concurrent changes.
add_to_list() {
	local conflict_count condition is_present jq_arguments=(-c --arg field "$2" --argjson element "$3")
	for ((conflict_count = 0; conflict_count < MAX_CONFLICT_COUNT; conflict_count++)); do
		send_request "$1"
		case $status:$problem in
		200:) condition="If-Match: ${etag:?}" ;;
		404:not-found) condition='If-None-Match: *' && echo "{\"$2\": []}" >"$work_directory/response" ;;
		*) exit_with_error "cannot read $1: $(<"$work_directory/response")" ;;
		esac
		is_present=$(jq "${jq_arguments[@]}" --null-input 'input | any(.[$field][]; . == $element)' "$work_directory/response")
		[[ $is_present == false ]] || return 0
		jq "${jq_arguments[@]}" '.[$field] += [$element]' "$work_directory/response" >"$work_directory/value"
		put_value "$1" -H "$condition"
		[[ $outcome == conflict ]] || return 0
	done
	exit_with_error "$1 changed during each of $MAX_CONFLICT_COUNT updates"
}

# Prints the public key of the file $1 in base64url.
get_public_key() {
	[[ $(openssl pkey -in "$1" -noout -text_pub) == ED25519* ]] || exit_with_error "$1 is not an Ed25519 key"
	openssl pkey -in "$1" -pubout -outform DER | tail -c 32 | openssl base64 -A | tr +/ -_ | tr -d =
}

add_signing_key() {
	local public_key
	public_key=$(get_public_key "$2")
	add_to_list "keys/$1/signing" keys "{\"kty\": \"OKP\", \"crv\": \"Ed25519\", \"x\": \"$public_key\"}"
}

publish_manifest() {
	local key=newsrooms/$1/manifests/$2 signature
	get_public_key "$3" >/dev/null
	# The signature covers the key, so that a valid manifest cannot be copied to another article.
	iconv -f UTF-8 -t UTF-8 <"$4" >"$work_directory/payload" || exit_with_error "$4 must be UTF-8"
	# The payload stays text, because jq rounds large numbers. Only jq would escape U+007F in the signed message.
	jq -cj --null-input --arg key "$key" --rawfile text "$work_directory/payload" '
		($text | ltrimstr("\ufeff") | split("\u007f") | join("\\u007f")) as $payload | $payload | fromjson | ["manifest-v1", $key, $payload]
	' >"$work_directory/message"
	signature=$(openssl pkeyutl -sign -rawin -inkey "$3" -in "$work_directory/message" | openssl base64 -A)
	jq -c --arg signature "$signature" '{payload: .[2], $signature}' "$work_directory/message" >"$work_directory/value"
	# The index changes only once the manifest is saved, so it never lists an absent one.
	put_value "$key"
	add_to_list "newsrooms/$1/index" articles "\"$2\""
}

[[ ${SHIFTKV_TOKEN:-} =~ ^skv_([0-9a-f]{32})_ ]] || exit_with_error "SHIFTKV_TOKEN must be a token that starts with skv_"
cluster_id=${BASH_REMATCH[1]}
IFS=, read -ra endpoints <<<"${SHIFTKV_ENDPOINTS:?}"
for url in "${endpoints[@]}"; do
	[[ $url =~ ^(https://.*[^/]|http://127\.0\.0\.1:[0-9]+)$ ]] || exit_with_error "endpoint $url must use https or 127.0.0.1, with no final /"
done

name_pattern='^[A-Za-z0-9._-]+$'
if [[ $# == 3 && $1 == add-key && $2 =~ $name_pattern ]]; then
	add_signing_key "${@:2}"
elif [[ $# == 5 && $1 == publish && $2 =~ $name_pattern && $3 =~ $name_pattern ]]; then
	publish_manifest "${@:2}"
else
	exit_with_error "usage: $0 add-key NEWSROOM KEY_FILE | publish NEWSROOM ARTICLE KEY_FILE MANIFEST_FILE; names match $name_pattern"
fi
