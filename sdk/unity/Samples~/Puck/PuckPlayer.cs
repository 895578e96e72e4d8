using System;
using System.Collections.Generic;
using UnityEngine;

/// <summary>Moves this object as the player's puck, and keeps a copy of a prefab for each neighbour.</summary>
public class PuckPlayer : MonoBehaviour
{
    // For a first try, paste what `puck token 7 --env` prints. A real game asks its backend.
    public string token = "";
    public string[] views = { };
    public GameObject neighbourPrefab;

    Surefoot.Client<Puck.State, Puck.Input> client;
    Dictionary<ulong, GameObject> drawn = new Dictionary<ulong, GameObject>(), spare = new Dictionary<ulong, GameObject>();

    void OnEnable() => client = Puck.Connect(token, views);

    void OnDisable() => client?.Dispose();

    void Update()
    {
        float x = Input.GetAxisRaw("Horizontal"), z = Input.GetAxisRaw("Vertical");
        var direction = (byte)((int)Math.Round(Math.Atan2(z, x) / Math.PI * 128) & 255);
        var view = client.Frame(new Puck.Input { Direction = direction, Thrust = (byte)(x != 0 || z != 0 ? 255 : 0) });
        if (view.HasState) transform.position = Metres(view.Position);
        DrawNeighbours();
    }

    void DrawNeighbours()
    {
        var before = drawn;
        drawn = spare;
        foreach (var neighbour in client.Neighbours)
        {
            GameObject figure;
            if (!before.TryGetValue(neighbour.Session, out figure)) figure = Instantiate(neighbourPrefab);
            before.Remove(neighbour.Session);
            drawn.Add(neighbour.Session, figure);
            figure.transform.position = Metres(neighbour.Position);
        }
        foreach (var gone in before.Values) Destroy(gone);
        before.Clear();
        spare = before;
    }

    static Vector3 Metres(Surefoot.Millimetres at) => new Vector3((float)at.X / 1000, (float)at.Y / 1000, (float)at.Z / 1000);
}
