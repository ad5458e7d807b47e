#!/usr/bin/env bash
# Publishes signed manifests with curl 7.84, jq and OpenSSL 3. See ../recipes.md.
set -euo pipefail
shopt -s inherit_errexit

readonly MAX_ATTEMPT_COUNT=12 MAX_CONFLICT_COUNT=20
readonly CURL_TIMEOUT_CODE=28 LARGE_TRANSFER_SIZE=8192 MAX_TIMEOUT_SECONDS=24
timeout_seconds=3
# A sequence of the tokens of RFC 8259. jq checks their order, but also parses tokens that readers reject, such as NaN and 01.
readonly JSON_PATTERN='(?x) \A (?: [\x20\t\n\r\[\]{}:,]
	| (?: true | false | null | -? (?: 0 | [1-9][0-9]*) (?: \. [0-9]+)? (?: [eE] [+-]? [0-9]+)?) (?! [\w.+-])
	| " (?: [^"\\\x00-\x1f]++ | \\ ["\\/bfnrt] | \\ u [0-9A-Fa-f]{4})*+ "
)*+ \z'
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

# Usage: set_endpoints COMMA_SEPARATED_URLS
set_endpoints() {
	local url
	IFS=, read -ra endpoints <<<"${1:?}"
	for url in "${endpoints[@]}"; do
		[[ $url =~ ^(https://.*[^/]|http://127\.0\.0\.1:[0-9]+)$ ]] || exit_with_error "endpoint $url must use https or 127.0.0.1, with no final /"
	done
}

# Usage: send_attempt URL CLUSTER_ID CURL_OPTION... Fails unless a node has completely answered this request.
# Sets status, problem, etag, retry_after and node_cluster_id, and stores the body in $work_directory/response.
send_attempt() {
	local request_id fields received_id size received_size sent_size exit_code
	# curl's numbers come first, so that no header can reach an arithmetic expression.
	local format='%{exitcode}|%{size_upload}|%{size_download}|%{http_code}|%header{shiftkv-cluster-id}'
	format+='|%header{shiftkv-request-id}|%header{shiftkv-size}|%header{shiftkv-problem}|%header{etag}|%header{retry-after}'
	# With this prefix, a node refuses a write from which a proxy has removed the condition.
	request_id=conditional-$(openssl rand -hex 8)
	fields=$(curl --silent --show-error --globoff --connect-timeout 3 --max-time "$timeout_seconds" --write-out "$format" \
		--output "$work_directory/response" -H "Shiftkv-Cluster-Id: $2" -H "Shiftkv-Request-Id: $request_id" "${@:3}" "$1") || true
	IFS='|' read -r exit_code sent_size received_size status node_cluster_id received_id size problem etag retry_after <<<"$fields"
	# A transfer that was too slow doubles the timeout for the rest of the job.
	((exit_code != CURL_TIMEOUT_CODE || received_size + sent_size < LARGE_TRANSFER_SIZE || timeout_seconds >= MAX_TIMEOUT_SECONDS)) ||
		timeout_seconds=$((2 * timeout_seconds))
	problem=${problem#urn:shiftkv:problem:} etag=${etag#W/}
	[[ $exit_code == 0 && $received_id == "$request_id" && $size == "$received_size" && ($node_cluster_id == "$2" || $status == 421) ]]
}

# Usage: adopt_successor URL NODE_CLUSTER_ID. Changes cluster_id if the node's endpoint list is that of a successor.
adopt_successor() {
	local successor_id status problem
	send_attempt "$1/v1/endpoints?format=compact" "$2" && [[ $status == 200 ]] || return 0
	successor_id=$(jq -r --arg id "$cluster_id" 'select(any(.predecessors[]?; . == $id)).cluster_id' "$work_directory/response")
	[[ $successor_id ]] || return 0
	# URLs that lead to the successor stay, because they may be those of a proxy.
	if [[ $successor_id != "$2" ]]; then
		send_attempt "$1/v1/endpoints" "$2" && [[ $status == 200 ]] || return 0
		set_endpoints "$(jq -r '.endpoints | join(",")' "$work_directory/response")"
	fi
	cluster_id=$successor_id
}

# Usage: send_request QUERY CURL_OPTION... Calls send_attempt for one node after another until one gives a final response.
send_request() {
	local attempt_index url mark=() first_index=$RANDOM
	for ((attempt_index = 0; attempt_index < MAX_ATTEMPT_COUNT; attempt_index++)); do
		url=${endpoints[(first_index + attempt_index) % ${#endpoints[@]}]}
		if send_attempt "$url/v1/kv?$1" "$cluster_id" "${mark[@]}" "${@:2}"; then
			case $status:$problem in
			421:*) adopt_successor "$url" "$node_cluster_id" ;;
			408:* | 429:* | *:size-mismatch | *:unknown-path) ;;
			200:* | 4??:?*) return 0 ;;
			esac
		fi
		mark=(-H "Shiftkv-Attempt: retry")
		[[ $retry_after =~ ^[0-9]+$ ]] || retry_after=0.1
		sleep "$retry_after"
	done
	exit_with_error "no node answered $1 (last status: ${status:-none} $problem), so the outcome of a write is unknown: repeat the command"
}

# Usage: read_value KEY. Sets condition to a header that holds until the key changes. status is 404 for an absent key.
read_value() {
	send_request "key=$1"
	case $status:$problem in
	200:) condition="If-Match: ${etag:?}" ;;
	404:not-found) condition='If-None-Match: *' ;;
	*) exit_with_error "cannot read $1: $(<"$work_directory/response")" ;;
	esac
}

# Usage: put_value KEY. Stores $work_directory/value under $condition, and sets outcome to saved, conflict or forbidden.
put_value() {
	local write_id
	write_id=$(create_write_id)
	# The token is in a file, because other users can see a program's arguments.
	echo "Authorization: Bearer $SHIFTKV_TOKEN" >"$work_directory/authorization"
	send_request "write_id=$write_id&key=$1" -X PUT --data-binary "@$work_directory/value" -H "@$work_directory/authorization" \
		-H "$condition" -H "Shiftkv-Size: $(($(wc -c <"$work_directory/value")))"
	write_error="the write of $1 is not known to be saved: $(<"$work_directory/response")"
	case $status:$(jq -r --arg id "$write_id" 'select(.write_id == $id).outcome' "$work_directory/response") in
	200:saved) outcome=saved ;;
	412:failed) outcome=conflict ;;
	403:*) outcome=forbidden ;;
	*) exit_with_error "$write_error" ;;
	esac
}

# Usage: replace_value KEY. The write is conditional, so that it cannot arrive late and undo a later one.
# It is sent even if the value is unchanged, because the new version excludes the delayed writes of earlier jobs.
replace_value() {
	read_value "$1"
	put_value "$1"
	[[ $outcome != saved ]] || return 0
	# An earlier run of this job may have saved the value, which a create-only token cannot replace.
	read_value "$1"
	[[ $status == 200 && $(<"$work_directory/response") == "$(<"$work_directory/value")" ]] || exit_with_error "$write_error"
}

# Usage: add_to_list KEY FIELD_NAME JSON_ELEMENT. Appends the element unless it is there, and keeps concurrent changes.
add_to_list() {
	local conflict_count is_present jq_arguments=(-c --arg field "$2" --argjson element "$3")
	for ((conflict_count = 0; conflict_count < MAX_CONFLICT_COUNT; conflict_count++)); do
		read_value "$1"
		[[ $status == 200 ]] || echo "{\"$2\": []}" >"$work_directory/response"
		is_present=$(jq "${jq_arguments[@]}" --null-input 'input | any(.[$field][]; . == $element)' "$work_directory/response")
		[[ $is_present == false ]] || return 0
		jq "${jq_arguments[@]}" '.[$field] += [$element]' "$work_directory/response" >"$work_directory/value"
		put_value "$1"
		[[ $outcome != saved ]] || return 0
		[[ $outcome == conflict ]] || exit_with_error "$write_error"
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
	cat <"$4" >"$work_directory/payload"
	# The output is UTF-16, because iconv would accept code points above U+10FFFF for UTF-8, which jq then replaces.
	iconv -f UTF-8 -t UTF-16 <"$work_directory/payload" >/dev/null || exit_with_error "$4 must be UTF-8"
	# The payload stays text, because jq rounds large numbers. Only jq would escape U+007F in the signed message.
	jq -ej --null-input --arg key "$key" --arg pattern "$JSON_PATTERN" --rawfile text "$work_directory/payload" '
		$text | ltrimstr("\ufeff") | select(test($pattern) and (fromjson | true))
		| split("\u007f") | map(tojson[1:-1]) | join("\u007f") | "[\"manifest-v1\",\"\($key)\",\"\(.)\"]"
	' >"$work_directory/message" || exit_with_error "$4 must be JSON"
	signature=$(openssl pkeyutl -sign -rawin -inkey "$3" -in "$work_directory/message" | openssl base64 -A)
	jq -cj --arg signature "$signature" '{payload: .[2], $signature}' "$work_directory/message" >"$work_directory/value"
	# The index changes only once the manifest is saved, so it never lists an absent one.
	replace_value "$key"
	SHIFTKV_TOKEN=${SHIFTKV_INDEX_TOKEN:-$SHIFTKV_TOKEN} add_to_list "newsrooms/$1/index" articles "\"$2\""
}

[[ ${SHIFTKV_TOKEN:-} =~ ^skv_([0-9a-f]{32})_ ]] || exit_with_error "SHIFTKV_TOKEN must be a token that starts with skv_"
cluster_id=${BASH_REMATCH[1]}
set_endpoints "${SHIFTKV_ENDPOINTS:?}"

name_pattern='^[A-Za-z0-9._-]+$'
if [[ $# == 3 && $1 == add-key && $2 =~ $name_pattern ]]; then
	add_signing_key "${@:2}"
elif [[ $# == 5 && $1 == publish && $2 =~ $name_pattern && $3 =~ $name_pattern ]]; then
	publish_manifest "${@:2}"
else
	exit_with_error "usage: $0 add-key NEWSROOM KEY_FILE | publish NEWSROOM ARTICLE KEY_FILE MANIFEST_FILE; names match $name_pattern"
fi
