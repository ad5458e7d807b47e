# Busy links: the runs of all changes together
