<?php

// Publishes signed manifests with PHP 8.1 and its curl and sodium extensions. See ../recipes.md.

declare(strict_types=1);

const MAX_ATTEMPT_COUNT = 12;
const MAX_CONFLICT_COUNT = 20;
const NAME_PATTERN = '/^[A-Za-z0-9._-]+$/D';

function getEndpoints(): array
{
    $urls = explode(',', (string) getenv('SHIFTKV_ENDPOINTS'));
    if (preg_grep('~^(https://.*[^/]|http://127\.0\.0\.1:\d+)$~D', $urls, PREG_GREP_INVERT)) {
        throw new RuntimeException('each URL in SHIFTKV_ENDPOINTS must use https or 127.0.0.1, with no final /');
    }
    shuffle($urls);
    return $urls;
}

function getClusterId(): string
{
    if (!preg_match('/^skv_([0-9a-f]{32})_[!-~]+$/D', (string) getenv('SHIFTKV_TOKEN'), $match)) {
        throw new RuntimeException('SHIFTKV_TOKEN must be a token that starts with skv_');
    }
    return $match[1];
}

function createWriteId(): string
{
    $digits = sprintf('%012x', time() * 1000) . bin2hex(random_bytes(9));
    return preg_replace('/^(.{8})(.{4})(.{3})(.{3})/', '$1-$2-7$3-8$4-', $digits);
}

/** Returns null unless a node of the cluster has completely answered this request. Sets $retryAfter in seconds. */
function sendAttempt(string $url, array $headers, ?string $value, int &$retryAfter): ?object
{
    [$clusterId, $requestId, $received] = [getClusterId(), bin2hex(random_bytes(8)), []];
    $handle = curl_init($url);
    curl_setopt_array($handle, [
        CURLOPT_HTTPHEADER => [...$headers, "Shiftkv-Cluster-Id: $clusterId", "Shiftkv-Request-Id: $requestId"],
        CURLOPT_RETURNTRANSFER => true,
        CURLOPT_TIMEOUT => 3,
        CURLOPT_HEADERFUNCTION => function ($handle, string $line) use (&$received): int {
            [$name, $text] = explode(':', $line, 2) + ['', ''];
            $received[strtolower($name)] = trim($text);
            return strlen($line);
        },
    ] + ($value === null ? [] : [CURLOPT_CUSTOMREQUEST => 'PUT', CURLOPT_POSTFIELDS => $value]));
    $body = curl_exec($handle);
    if ($body === false) {
        error_log("$url: " . curl_error($handle));
    }
    $retryAfter = (int) ($received['retry-after'] ?? 0);
    $isBound = $body !== false
        && ($received['shiftkv-cluster-id'] ?? '') === $clusterId
        && ($received['shiftkv-request-id'] ?? '') === $requestId
        && ($received['shiftkv-size'] ?? '') === (string) strlen($body);
    return !$isBound ? null : (object) [
        'status' => curl_getinfo($handle, CURLINFO_RESPONSE_CODE),
        'problem' => str_replace('urn:shiftkv:problem:', '', $received['shiftkv-problem'] ?? ''),
        'etag' => ltrim($received['etag'] ?? '""', 'W/'),
        'body' => $body,
    ];
}

/** Reads $key, or stores $value, on one node after another until one gives a final response. */
function sendRequest(string $key, array $headers = [], ?string $value = null): object
{
    [$urls, $retryAfter] = [getEndpoints(), 0];
    for ($attemptIndex = 0; $attemptIndex < MAX_ATTEMPT_COUNT; $attemptIndex++) {
        $url = $urls[$attemptIndex % count($urls)] . '/v1/kv?key=' . rawurlencode($key);
        $mark = $attemptIndex > 0 ? ['Shiftkv-Attempt: retry'] : [];
        $response = sendAttempt($url, [...$headers, ...$mark], $value, $retryAfter);
        $isFinal = $response && $response->status < 500 && !in_array($response->status, [408, 421, 429], true)
            && !in_array($response->problem, ['size-mismatch', 'unknown-path'], true);
        if ($isFinal) {
            return $response;
        }
        usleep(max(100_000, $retryAfter * 1_000_000));
    }
    throw new RuntimeException("no node answered for $key, so the outcome of a write is unknown: repeat the command");
}

/** Returns true once the write is saved, and false if $conditions were false. */
function putDocument(string $key, array $document, array $conditions = []): bool
{
    [$value, $writeId] = [encodeJson($document), createWriteId()];
    $headers = ['Authorization: Bearer ' . getenv('SHIFTKV_TOKEN'), "Shiftkv-Write-Id: $writeId"];
    $response = sendRequest($key, [...$headers, 'Shiftkv-Size: ' . strlen($value), ...$conditions], $value);
    $result = json_decode($response->body);
    return match ([$response->status, $result->outcome ?? null, $result->write_id ?? null]) {
        [200, 'saved', $writeId] => true,
        [412, 'failed', $writeId] => false,
        default => throw new RuntimeException("the write of $key is not known to be saved: $response->body"),
    };
}

/** Appends $element to a list in the JSON object at $key, unless it is there, and keeps concurrent changes. */
function addToList(string $key, string $fieldName, string|array $element): void
{
    for ($conflictCount = 0; $conflictCount < MAX_CONFLICT_COUNT; $conflictCount++) {
        $response = sendRequest($key);
        [$document, $condition] = match ([$response->status, $response->problem]) {
            [200, ''] => [json_decode($response->body, true, flags: JSON_THROW_ON_ERROR), "If-Match: $response->etag"],
            [404, 'not-found'] => [[$fieldName => []], 'If-None-Match: *'],
            default => throw new RuntimeException("cannot read $key: $response->body"),
        };
        if (in_array($element, $document[$fieldName], true)) {
            return;
        }
        $document[$fieldName][] = $element;
        if (putDocument($key, $document, [$condition])) {
            return;
        }
    }
    throw new RuntimeException("$key changed during each of " . MAX_CONFLICT_COUNT . ' updates');
}

function addSigningKey(string $newsroom, string $keyFile): void
{
    $publicKey = sodium_crypto_sign_publickey(loadKeyPair($keyFile));
    $encodedKey = sodium_bin2base64($publicKey, SODIUM_BASE64_VARIANT_URLSAFE_NO_PADDING);
    addToList("keys/$newsroom/signing", 'keys', ['kty' => 'OKP', 'crv' => 'Ed25519', 'x' => $encodedKey]);
}

function publishManifest(string $newsroom, string $article, string $keyFile, string $manifestFile): void
{
    $key = "newsrooms/$newsroom/manifests/$article";
    $payload = preg_replace('/^\xEF\xBB\xBF/', '', (string) file_get_contents($manifestFile)); // A byte order mark
    json_decode($payload, flags: JSON_THROW_ON_ERROR);
    // The signature covers $key, so that a valid manifest cannot be copied to another article.
    $message = encodeJson(['manifest-v1', $key, $payload]);
    $signature = sodium_crypto_sign_detached($message, sodium_crypto_sign_secretkey(loadKeyPair($keyFile)));
    // The index changes only once the manifest is saved, so it never lists an absent one.
    putDocument($key, ['payload' => $payload, 'signature' => base64_encode($signature)]);
    addToList("newsrooms/$newsroom/index", 'articles', $article);
}

/** Escapes the same characters as JSON.stringify, with which a reader rebuilds the signed message. */
function encodeJson(array $document): string
{
    $flags = JSON_UNESCAPED_SLASHES | JSON_UNESCAPED_UNICODE | JSON_UNESCAPED_LINE_TERMINATORS;
    return json_encode($document, $flags | JSON_THROW_ON_ERROR);
}

/** An Ed25519 key in PKCS #8 is a fixed prefix and a seed of 32 bytes. */
function loadKeyPair(string $keyFile): string
{
    $der = base64_decode(preg_replace('/-----[A-Z ]+-----/', '', (string) file_get_contents($keyFile)));
    if (strlen($der) !== 48 || !str_starts_with($der, hex2bin('302e020100300506032b657004220420'))) {
        throw new RuntimeException("$keyFile is not an Ed25519 key");
    }
    return sodium_crypto_sign_seed_keypair(substr($der, 16));
}

try {
    $areNamesValid = fn (int $count) => !preg_grep(NAME_PATTERN, array_slice($argv, 2, $count), PREG_GREP_INVERT);
    match (true) {
        $argc === 4 && $argv[1] === 'add-key' && $areNamesValid(1) => addSigningKey(...array_slice($argv, 2)),
        $argc === 6 && $argv[1] === 'publish' && $areNamesValid(2) => publishManifest(...array_slice($argv, 2)),
        default => throw new RuntimeException("usage: $argv[0] add-key NEWSROOM KEY_FILE"
            . ' | publish NEWSROOM ARTICLE KEY_FILE MANIFEST_FILE; names match ' . NAME_PATTERN),
    };
} catch (RuntimeException | JsonException $error) {
    fwrite(STDERR, $error->getMessage() . "\n");
    exit(1);
}
