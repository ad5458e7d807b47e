package wire

//msgp:vartuple StopReservations StopReservation

// StopReservations is the catalog's record of the approved stops.
type StopReservations struct {
	Reservations []StopReservation
}

// StopReservation makes Node count as down in the checks of further stops, until ExpiresAt.
type StopReservation struct {
	Node NodeID
	// Incarnation, unless zero, ends the reservation once another process of Node is ready.
	Incarnation Incarnation
	ExpiresAt   Timestamp
}
