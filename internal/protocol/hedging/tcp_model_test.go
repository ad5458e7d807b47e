package hedging

import "time"

// These constants are Linux's, and the Go client's timeout of a dial.
const minRetransmissionTimeout, synTimeout, dialTimeout = 200 * millisecond, time.Second, 3 * time.Second

// These constants are those of the links in scenarios/insider-slow-links.yaml.
const maxLinkDelay, maxLinkPause, linkPausedShare = 300 * millisecond, 60 * millisecond, 0.14

// tcpReadPacketCount is the mean for a read without a repeat: a request, a response and two ACKs, and a twentieth of a connection.
const tcpReadPacketCount = 4.2

// sharedLink is one queue for the packets of all clients, in both directions.
type sharedLink struct {
	busyUntil, nextPauseAt time.Duration
	queueLength            int
}

// sendLinkPacket calls deliver, unless the link drops the packet.
func (r *modelRun) sendLinkPacket(deliver func()) {
	link, packetRate := &r.link, r.readRate*tcpReadPacketCount/r.linkUtilization/(1-linkPausedShare)
	if float64(link.queueLength) >= packetRate*maxLinkDelay.Seconds() {
		return
	}
	link.busyUntil = max(link.busyUntil, r.now) + time.Duration(float64(time.Second)/packetRate)
	for link.busyUntil >= link.nextPauseAt {
		pause := r.random.Float64() * float64(maxLinkPause)
		link.busyUntil = max(link.busyUntil, link.nextPauseAt+time.Duration(pause))
		link.nextPauseAt += time.Duration(pause / linkPausedShare)
	}
	if link.busyUntil >= faultStart {
		link.busyUntil = max(link.busyUntil, faultStart+r.linkStall)
	}
	link.queueLength++
	r.scheduleEvent(link.busyUntil+r.roundTrip/2, func() {
		link.queueLength--
		deliver()
	})
}

// tcpConnection crosses the shared link. Its senders are the client and the node.
type tcpConnection struct {
	run      *modelRun
	node     *modelNode
	senders  [2]Latency
	isClosed bool
}

func (c *tcpConnection) sendPacket(deliver func()) {
	c.run.sendLinkPacket(func() {
		if !c.run.isUnreachable(c.node) {
			deliver()
		}
	})
}

// close sends a reset.
func (c *tcpConnection) close() {
	c.isClosed = true
	c.sendPacket(func() {})
}

// sendSegment retransmits until an ACK arrives, and calls deliver once.
func (c *tcpConnection) sendSegment(sender *Latency, deliver func()) {
	isDelivered, isAcknowledged := false, false
	var transmit func(timeout time.Duration)
	transmit = func(timeout time.Duration) {
		if isAcknowledged || c.isClosed {
			return
		}
		sentAt := c.run.now
		c.run.scheduleEvent(sentAt+timeout, func() { transmit(2 * timeout) })
		c.sendPacket(func() {
			c.sendPacket(func() {
				if !isAcknowledged {
					isAcknowledged = true
					sender.Observe(c.run.now - sentAt)
				}
			})
			if !isDelivered && !c.isClosed {
				isDelivered = true
				deliver()
			}
		})
	}
	transmit(max(sender.GetTimeout(), sender.GetMean()+minRetransmissionTimeout))
}

// dialOverLink calls isNeeded when the SYN-ACK arrives, and resets the connection unless that returns true.
func (r *modelRun) dialOverLink(node *modelNode, isCancelled func() bool, isNeeded func(*tcpConnection) bool) {
	connection, isOpen, dialedAt := &tcpConnection{run: r, node: node}, false, r.now
	var sendSYN func()
	sendSYN = func() {
		if isOpen || isCancelled() || r.now >= dialedAt+dialTimeout {
			return
		}
		sentAt := r.now
		r.scheduleEvent(sentAt+synTimeout, sendSYN)
		connection.sendPacket(func() {
			connection.sendPacket(func() {
				connection.sendPacket(func() {})
				if isOpen {
					return
				}
				isOpen = true
				for index := range connection.senders {
					connection.senders[index] = Latency{Maximum: time.Minute, DeviationCount: 4}
					connection.senders[index].Observe(r.now - sentAt)
				}
				connection.isClosed = !isNeeded(connection)
			})
		})
	}
	sendSYN()
}

// sendLinkAttempt is an attempt of the Go client, or of a browser.
func (r *modelRun) sendLinkAttempt(read *modelRead, index int) {
	client, name, sentAt := read.client, read.call.attempts[index].node, r.now
	exchange := func(name string, connection *tcpConnection) {
		isAnswered := false
		r.scheduleEvent(sentAt+MinAttemptDuration, func() {
			if !isAnswered {
				connection.close()
			}
		})
		connection.sendSegment(&connection.senders[0], func() {
			r.scheduleEvent(r.now+r.drawCorrelatedLatency(connection.node, read), func() {
				connection.sendSegment(&connection.senders[1], func() {
					isAnswered = true
					client.releaseConnection(name, connection)
					r.receiveResponse(read, index, outcomeAnswered)
				})
			})
		})
	}
	idle, isKnown := client.connections[name]
	if count := len(idle); count > 0 {
		client.connections[name] = idle[:count-1]
		exchange(name, idle[count-1])
		return
	}
	hasWinner := false
	isCancelled := func() bool {
		return hasWinner || read.isFinished && (client.isCold || r.now-sentAt >= MaxAbandonedDialDuration)
	}
	dialNode := func(name string) {
		if read.isMeasured {
			r.dialCount++
		}
		r.dialOverLink(r.nodes[name], isCancelled, func(connection *tcpConnection) bool {
			if isCancelled() {
				return false
			}
			if hasWinner = true; read.isFinished {
				client.releaseConnection(name, connection)
				client.selector.RecordLateContact(name, &client.class, r.now)
				return true
			}
			if !r.isBrowser {
				read.call.RecordConnection(index, name, r.now)
			}
			if client.connections[name] == nil {
				client.connections[name] = []*tcpConnection{}
			}
			exchange(name, connection)
			return true
		})
	}
	dialNode(name)
	r.scheduleEvent(sentAt+ConnectionRaceDelay, func() {
		if !read.isFinished && !hasWinner && !isKnown && !r.isBrowser {
			for _, racer := range read.call.StartConnectionRace(sentAt, r.now) {
				dialNode(racer)
			}
		}
	})
}

func (c *modelClient) releaseConnection(name string, connection *tcpConnection) {
	if c.isCold {
		connection.close()
	} else {
		c.connections[name] = append(c.connections[name], connection)
	}
}
