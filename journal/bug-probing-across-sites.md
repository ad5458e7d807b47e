# Probing by packet loss finds a group that spans sites
