# The soak of 0.4.0
