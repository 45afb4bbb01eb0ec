# Replaying what 0.6.0 logged
