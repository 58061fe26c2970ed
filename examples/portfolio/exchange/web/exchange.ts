import { CandorClient, type Entry, type Snapshot } from "candor-client";

interface Quote {
  price: number;
  size: number;
}

interface Order extends Quote {
  id: number;
  side: string;
}

interface Position {
  asset: string;
  quantity: number;
}

const PRICE_KEY = "/market/prices/ACME";
const ORDERS_KEY = "/market/accounts/alice/orders";
const POSITIONS_KEY = "/accounts/alice/positions";
const SIDES = ["buy", "sell"];

function getElement(id: string): HTMLElement {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`the page has no element with the id ${id}`);
  }
  return element;
}

function formatAmount(amount: number): string {
  return amount.toLocaleString("en-US", { minimumFractionDigits: 2, maximumFractionDigits: 2 });
}

function showRows(id: string, rows: (string | Node)[][]): void {
  getElement(id).replaceChildren(
    ...rows.map((cells) => {
      const row = document.createElement("tr");
      for (const cell of cells) {
        row.insertCell().append(cell);
      }
      return row;
    }),
  );
}

function showStatus(text: string, isFresh: boolean): void {
  getElement("status").textContent = text;
  document.body.classList.toggle("stale", !isFresh);
  document.querySelectorAll("fieldset").forEach((fieldset) => (fieldset.disabled = !isFresh));
}

async function sendCommand(path: string, command: object): Promise<void> {
  const result = getElement("result");
  result.textContent = "Sending";
  try {
    const response = await fetch(path, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(command),
    });
    result.textContent = ((await response.json()) as { detail: string }).detail;
  } catch {
    result.textContent = "No answer; check the open orders before you try again.";
  }
}

function createCancelButton(order: Order): HTMLButtonElement {
  const button = document.createElement("button");
  button.textContent = "Cancel";
  button.onclick = () => void sendCommand("cancellations", { id: order.id });
  return button;
}

/** All keys are of one snapshot, so a position never appears beside the price before its trade. */
function showSnapshot(snapshot: Snapshot, changedEntries: readonly Entry[]): void {
  const { price } = snapshot.getEntry(PRICE_KEY).getJson() as { price: number };
  getElement("price").textContent = formatAmount(price);
  for (const side of SIDES) {
    const quotes = snapshot.getEntry(`/market/books/${side}`).getJson() as Quote[];
    showRows(
      side,
      quotes.map((quote) => [formatAmount(quote.price), String(quote.size)]),
    );
  }
  const positions = (snapshot.getEntry(POSITIONS_KEY).getJson() as Position[]).map((position) => ({
    ...position,
    value: position.quantity * (position.asset === "USD" ? 1 : price),
  }));
  showRows(
    "positions",
    positions.map(({ asset, quantity, value }) => [asset, String(quantity), formatAmount(value)]),
  );
  getElement("total").textContent = formatAmount(
    positions.reduce((sum, { value }) => sum + value, 0),
  );
  // Replacing a button between its press and its release would lose the click.
  if (changedEntries.some((entry) => entry.key === ORDERS_KEY)) {
    const orders = snapshot.getEntry(ORDERS_KEY).getJson() as Order[];
    showRows(
      "orders",
      orders.map((order) => [
        order.side,
        formatAmount(order.price),
        String(order.size),
        createCancelButton(order),
      ]),
    );
  }
  showStatus("Live", true);
}

document.querySelector("form")?.addEventListener("submit", (event) => {
  event.preventDefault();
  void sendCommand("orders", Object.fromEntries(new FormData(event.target as HTMLFormElement)));
});

new CandorClient({ edges: [location.origin] })
  .openSession()
  .watchKeys(
    [PRICE_KEY, ORDERS_KEY, POSITIONS_KEY, ...SIDES.map((side) => `/market/books/${side}`)],
    {
      onSnapshot: showSnapshot,
      onStale: () => {
        showStatus("Stale: reconnecting", false);
      },
      onFailure: (error) => {
        showStatus(`Stale: ${error.message}`, false);
      },
    },
  );
