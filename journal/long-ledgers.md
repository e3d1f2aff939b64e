# Long ledgers
