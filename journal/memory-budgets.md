# The budgets of a node
