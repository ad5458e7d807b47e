# The speed targets
