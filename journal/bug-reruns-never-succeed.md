# Open: four pushes that are run again in order never succeed
