"""How a hall fares over time, as its records grow, and while it repairs itself."""
