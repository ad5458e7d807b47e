package publicapi

// ConditionalRequestIDPrefix starts the request ID of a write that has a precondition, so that a node notices if a proxy
// removes the precondition. Nodes of earlier releases would refuse a new parameter, and a new header in a browser's preflight.
const ConditionalRequestIDPrefix = "conditional-"
