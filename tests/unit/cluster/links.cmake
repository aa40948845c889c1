list(APPEND sources sim/world.cpp)  # The scripts run on the simulator's clock.
